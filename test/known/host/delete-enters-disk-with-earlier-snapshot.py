"""The earlier release saves a host while the disk is not mounted at home, where an installer has left ann/README.
After the upgrade, with the disk back, home/ann is restored with --delete. CONTROL: this release saves it."""

import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, PREVIOUS, PROGRAM, cluster, verdict  # noqa: E402

with cluster(sites=1, program=PROGRAM if CONTROL else PREVIOUS) as c:
    home = c.work / "host/home"
    (home / "ann").mkdir(parents=True)
    (home / "ann/README").write_text("stray")
    c.backup(0, home.parent, "web")
    c.kill_site(0)
    c.program = PROGRAM
    subprocess.run(["mount", "-t", "tmpfs", "none", home], check=True)
    c.undo.callback(subprocess.run, ["umount", "-l", home])
    c.start()
    (home / "ann").mkdir()
    (home / "ann/thesis").write_text("text")

    reply = c.call(0, "restore", f"latest:{home}/ann", "--host", "web", "--target", home / "ann", "--delete", as_json=False)
    print(reply.out, reply.err)
    kept = (home / "ann/thesis").exists()
    verdict(kept, f"exit {reply.rc}; the files of a disk that the snapshot does not name are kept: {kept}")

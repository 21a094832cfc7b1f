"""The earlier release saves a host, with a disk at var/disk. After the upgrade a job for var runs without that disk,
and finds a stray file there. CONTROL: this release saves both."""

import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, PREVIOUS, PROGRAM, cluster, verdict  # noqa: E402

with cluster(sites=1, program=PROGRAM if CONTROL else PREVIOUS) as c:
    disk = c.work / "host/var/disk"
    disk.mkdir(parents=True)
    (disk / "stray").write_text("text")
    (disk.parent / "index").write_text("text")
    subprocess.run(["mount", "-t", "tmpfs", "none", disk], check=True)
    try:
        (disk / "contracts").write_text("text")
        c.backup(0, c.work / "host", "web")
    finally:
        subprocess.run(["umount", disk], check=True)
    c.kill_site(0)
    c.program = PROGRAM
    c.start()
    c.backup(0, disk.parent, "web")

    reply = c.call(0, "restore-hosts", "web", "--target", c.work / "all", as_json=False)
    print(reply.out, reply.err)
    back, warned = pathlib.Path(f"{c.work}/all/web/default{disk}/contracts").exists(), "warning" in reply.err
    verdict(back or warned or reply.rc != 0, f"exit {reply.rc}; the disk's files are back: {back}; there is a warning: {warned}")

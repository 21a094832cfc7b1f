"""A job with --keep-last 5 is backed up nine times. For the sixth to eighth, the site's clocks are ten minutes behind. CONTROL: they are right."""
import os
import signal
import sys, pathlib; sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *

with cluster(sites=1) as c:
    tree = random_tree(c.work / "tree", 20, 20_000)
    made: list[str] = []
    c.must(0, "policy", "set", "p", "--host", "web", "--keep-last", 5, "--force")
    for offset, backups in (("0s", 5), ("0s" if CONTROL else "-10m", 3), ("0s", 1)):
        c.kill_site(0, sig=signal.SIGTERM)
        os.environ["MESHVAULT_CLOCK_OFFSET"] = offset
        c.start_site(0)
        del os.environ["MESHVAULT_CLOCK_OFFSET"]
        c.wait_healthy(0)
        for _ in range(backups):
            (tree / "stamp").write_text(str(len(made)))
            made.append(c.backup(0, tree, "web"))
    print(c.call(0, "policy", "apply", "--dry-run", as_json=False).out)
    c.must(0, "policy", "apply")
    listed = c.listed(0)
    kept = [n for n, snapshot in enumerate(made, 1) if snapshot in listed]
    verdict({5, 6, 7, 8, 9} <= set(kept), f"of backups 1 to 9, --keep-last 5 keeps {kept}")

"""Each night another small file of a host can't be read, and every third night a folder of exports, a seventh of
the job, is cleared out. The policy --keep-last 3 runs after each backup.
CONTROL: it is always the same file that can't be read."""

import sys; sys.dont_write_bytecode = True
from common import *

NIGHTS = 30

with cluster(sites=1, trash=WEEK) as c:
    tree, program = documents(c.work / "tree", files=100, size=20_000), without_privilege(c)
    for night in range(NIGHTS):
        if night % 3:
            documents(tree / "exports" / str(night), files=8, size=20_000)
        else:
            remove(tree / "exports")
        locked = tree / f"doc{0 if CONTROL else night}.txt"
        locked.chmod(0)
        nights(c, 1, tree, "web", program=program)
        locked.chmod(0o644)
        if night == 0:
            set_policy(c, "--keep-last", "3")
        apply_policy(c)
    print(c.call(0, "policy", "apply", "--dry-run", as_json=False).out)
    kept = len(c.listed(0))
    verdict(kept <= 3 + 8, f"--keep-last 3 keeps {kept} of {NIGHTS} snapshots, each of which lacks one file in a hundred")

"""A host has one folder that it never could read. A small one becomes unreadable for good. Then eight larger ones do,
each on a night of its own, and those eight are mended.
CONTROL: there are seven larger ones."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree, program = documents(c.work / "tree", files=300, size=20_000), without_privilege(c)
    (tree / "never").mkdir(mode=0)
    contracts = documents(tree / "contracts", files=1, size=20_000)
    homes = [documents(tree / f"home{i}", files=2, size=20_000) for i in range(7 if CONTROL else 8)]
    good = nights(c, 4, tree, "web", program=program)
    for folder in contracts, *homes:
        folder.chmod(0)
        nights(c, 1, tree, "web", program=program)
    nights(c, 4, tree, "web", program=program)
    for home in homes:
        home.chmod(0o755)
    nights(c, 3, tree, "web", program=program)
    set_policy(c, "--keep-last", "3")
    apply_policy(c)
    kept = c.listed(0) & set(good)
    verdict(kept, f"--keep-last 3 kept {len(kept)} of the {len(good)} snapshots with a folder that still can't be read")

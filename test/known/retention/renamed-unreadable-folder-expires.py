"""A host has one folder that it never could read. A second, small one becomes unreadable, and the next day the
folder above it is renamed, and its own modification time changes. Its files are neither read again nor deleted.
CONTROL: that time stays."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree, program = documents(c.work / "tree", files=100, size=20_000), without_privilege(c)
    (tree / "never").mkdir(mode=0)
    contracts = documents(tree / "sales" / "contracts", files=5, size=20_000)
    good = nights(c, 4, tree, "web", program=program)
    contracts.chmod(0)
    nights(c, 1, tree, "web", program=program)
    if not CONTROL:
        os.utime(contracts)
    (tree / "sales").rename(tree / "sales-europe")
    nights(c, 3, tree, "web", program=program)
    set_policy(c, "--keep-last", "3")
    apply_policy(c)
    kept = c.listed(0) & set(good)
    verdict(good[-1] in kept, f"--keep-last 3 kept {len(kept)} of the {len(good)} snapshots with a folder that still can't be read")

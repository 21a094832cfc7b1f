"""A host has one folder that it never could read. A second one becomes unreadable, which has only symlinks and an empty file.
CONTROL: that file has a byte in it."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree, program = documents(c.work / "tree", files=100, size=20_000), without_privilege(c)
    (tree / "never").mkdir(mode=0)
    enabled = tree / "enabled"
    enabled.mkdir()
    for i in range(3):
        (enabled / f"link{i}").symlink_to(f"../doc{i}.txt")
    (enabled / "flag").write_text("1" if CONTROL else "")
    good = nights(c, 4, tree, "web", program=program)
    enabled.chmod(0)
    nights(c, 4, tree, "web", program=program)
    set_policy(c, "--keep-last", "3")
    apply_policy(c)
    kept = c.listed(0) & set(good)
    verdict(good[-1] in kept, f"--keep-last 3 kept {len(kept)} of the {len(good)} snapshots with a folder that still can't be read")

"""The newest snapshot is forgotten and undeleted, as to look into it. While s1 is cut off, it is forgotten again.

CONTROL: it is forgotten only that last time. The restore runs at a third place, which reaches both sites.
"""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2, trash="168h") as c:
    tree = random_tree(c.work / "tree", 3, 1000)
    good = c.backup(0, tree, "web", "--wait-for", "all")
    bad = c.backup(0, random_tree(tree, 1, 1000), "web", "--wait-for", "all")
    if not CONTROL:
        c.must(0, "forget", bad)
        c.must(0, "undelete", bad)
    c.wait_listed([bad])
    c.mesh.partition(0, 1)
    c.must(0, "forget", bad)
    reply = c.call(3, "restore", f"latest:{tree}", "--host", "web", "--target", c.work / "out", site=None, as_json=False)
    c.mesh.heal(0, 1)
    until("the forget wins at s1", lambda: bad in trashed(c, 1))
    verdict(reply.rc != 0 or good[:8] in reply.err, f"{bad[:8]} is forgotten, which leaves {good[:8]}; restore latest: {said(reply)}")

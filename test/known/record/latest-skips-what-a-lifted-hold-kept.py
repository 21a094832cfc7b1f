"""While the sites are apart, s1 forgets the newest snapshot, and s0 holds it for a while.

CONTROL: the hold stays. The restore runs at a third place, which reaches both sites.
"""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2, trash="168h") as c:
    tree = random_tree(c.work / "tree", 3, 1000)
    old = c.backup(0, tree, "web", "--wait-for", "all")
    new = c.backup(0, random_tree(tree, 1, 1000), "web", "--wait-for", "all")
    c.mesh.partition(0, 1)
    c.must(1, "forget", new)
    assert c.call(0, "hold", new).rc in (0, 4)
    if not CONTROL:
        c.must(0, "hold", "--remove", new)
    reply = c.call(3, "restore", f"latest:{tree}", "--host", "web", "--target", c.work / "out", site=None, as_json=False)
    c.mesh.heal(0, 1)
    c.wait_listed([new])
    verdict(reply.rc != 0 or new[:8] in reply.err, f"s0 lists {new[:8]} after {old[:8]}; restore latest: {said(reply)}")

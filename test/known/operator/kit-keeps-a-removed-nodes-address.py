import sys; sys.dont_write_bytecode = True
from ops import *

# s0-1 is drained and removed, so its machine is spare. When s0-2 dies, that machine is to take its place.
# In the control the spare machine has an address that the site has never used.
with cluster(sites=1) as c:
    c.backup(0, tree(c, "web"), "web")
    add_node(c, 0, 3)
    wait_nodes(c, 0, 4)
    c.must(0, "node", "drain", "s0-1", "--wait")
    c.must(0, "node", "remove", "s0-1", "--kit", c.kit)
    c.kill(0, 0, wipe=True)
    wait_nodes(c, 0, 3)
    c.kill(0, 1, wipe=True)
    until("s0 has a leader", lambda: c.status(0).get("leader") in ("s0-3", "s0-4"))
    said = c.call(0, "node", "replace", "s0-2", c.address(0, 4 if CONTROL else 0), "--kit", c.kit)
    verdict(said.rc == 0, f"node replace exits {said.rc}: {said.err.strip()}")

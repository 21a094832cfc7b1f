import sys; sys.dont_write_bytecode = True
from ops import *

# In a site of four, one node has been drained and another dies. The dead one is removed. In the control the drain was undone first.
with cluster(sites=1, nodes=4) as c:
    c.backup(0, tree(c, "first"), "web")
    c.must(0, "node", "drain", "s0-1", "--wait")
    if CONTROL:
        c.must(0, "node", "drain", "s0-1", "--undo")
        wait_nodes(c, 0, 4)
    c.kill(0, 3, wipe=True)
    until("s0-4 is down", lambda: "s0-4 is down" in c.status(0).get("problems", []))
    reply = c.call(0, "node", "remove", "s0-4", "--force")
    if reply.rc:
        verdict(True, f"the removal is refused: {reply.err.strip()}")
    source = tree(c, "second")
    snapshot = c.backup(0, source, "web")
    healthy = within(45, lambda: c.status(0).get("healthy"))
    status = c.status(0)
    staying = [n["name"] for n in status["nodes"] if not n.get("draining")]
    verdict(healthy, f"node remove exits 0; {staying} stay; spares: {status['storage']['spares']}; problems: {status.get('problems')}")

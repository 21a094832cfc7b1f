"""A site without --disk recovers from a node that missed a repair. CONTROL: its nodes have a --disk."""
import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1, nodes=4, start=False) as c:
    if CONTROL:
        give_disks(c, 1)
    c.start()
    tree = random_tree(c.work / "tree", files=20, size=500_000)
    snapshot = c.backup(0, tree, "web")
    c.wait_healthy(0)
    c.kill(0, 3, sig=signal.SIGTERM)
    until("the node is drained", lambda: c.call(0, "node", "drain", "s0-4", "--wait").rc == 0)
    c.must(0, "gc")
    c.kill_site(0)
    c.start_node(0, 3)
    until("the site is recovered", lambda: c.call(0, "node", "recover", "--without", "s0-1,s0-2,s0-3", "--kit", c.kit).rc == 0)
    for node in range(3):
        c.start_node(0, node)
    until("the nodes start afresh", lambda: all(any(c.data(0, node).glob("set-aside-*")) for node in range(3)))
    within(45, lambda: c.status(0).get("healthy"))
    verdict(c.restores(0, snapshot, tree, timeout=20), f"the problems are {brief(c)['problems']}")

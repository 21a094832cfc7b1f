"""One node of three has a little less room than the others. Backups go on until one is refused, and then two nodes are lost."""
import json
import time
import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1, start=False) as c:
    for node in c.nodes:
        set_capacity(c.config(0, node), 100 if node == 0 and not CONTROL else 130)
    c.start()
    saved = []
    for i in range(6 if CONTROL else 12):
        tree = random_tree(c.work / f"tree{i}", files=12, size=MB)
        if (reply := c.call(0, "backup", tree, "--host", f"h{i}")).rc:
            break
        saved.append((json.loads(reply.out.splitlines()[-1])["id"], tree))
    within(20, lambda: c.status(0).get("healthy"))
    state = brief(c)
    say(state)
    for node in (1, 2):
        c.kill(0, node, wipe=True)
    for node in (1, 2):
        c.start_node(0, node)
    until("the site recovers", lambda: c.call(0, "node", "recover", "--without", "s0-2,s0-3").rc == 0 or c.status(0).get("leader"), 60)
    until("all nodes are up", lambda: [n["state"] for n in c.status(0).get("nodes", [])] == ["up"] * 3, 60)
    time.sleep(10)
    lost = [snapshot for snapshot, tree in saved if not c.restores(0, snapshot, tree)]
    verdict(not lost, f"{len(lost)} of {len(saved)} confirmed backups are lost with two nodes; before that, healthy {state['healthy']}, problems {state['problems']}")

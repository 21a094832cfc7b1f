import sys; sys.dont_write_bytecode = True
from core import *

# One node of five is away until it has lost its vote. After a power cut it is back, and another is not.
# In the control all five vote when the power fails.
with cluster(sites=1, nodes=5) as c:
    files = random_tree(c.work / "web", 4, 100_000)
    snapshot = c.backup(0, files, "web")
    if not CONTROL:
        c.kill(0, 4)
        until("s0-5 has lost its vote", lambda: sum(bool(node.get("voter")) for node in c.status(0).get("nodes", [])) == 4)
        time.sleep(2)
    for process in c.running.values():
        process.kill()
    c.kill_site(0)
    for node in c.nodes[1:]:
        c.start_node(0, node)
    back = within(45, lambda: c.status(0).get("leader")) and c.restores(0, snapshot, files)
    verdict(back, f"with four of five nodes up, the site serves within 45 s: {back}; {c.status(0).get('problems')}")

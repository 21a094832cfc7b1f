import sys; sys.dont_write_bytecode = True
from core import *

# One node of five does not return from a power cut, so the site restarts with four voters. After a second
# power cut it is back, and another is not. In the control all five return from the first.
with cluster(sites=1, nodes=5) as c:
    def power_cut(then_start: range) -> None:
        for process in c.running.values():
            process.kill()
        c.kill_site(0)
        for node in then_start:
            c.start_node(0, node)

    files = random_tree(c.work / "web", 4, 100_000)
    snapshot = c.backup(0, files, "web")
    first = c.nodes if CONTROL else c.nodes[:4]
    power_cut(first)
    until("they all vote", lambda: (s := c.status(0)).get("leader") and sum(bool(node.get("voter")) for node in s["nodes"]) == len(first))
    c.backup(0, files, "web")
    power_cut(c.nodes[1:])
    back = within(45, lambda: c.status(0).get("leader")) and c.restores(0, snapshot, files)
    verdict(back, f"with four of five nodes up, the site serves within 45 s: {back}; {c.status(0).get('problems')}")

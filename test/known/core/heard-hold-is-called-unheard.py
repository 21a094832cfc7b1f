import sys; sys.dont_write_bytecode = True
from core import *

# One follower of s0 has no route to the other site. The sites are in contact through the leader. In the control it has one.
with cluster(sites=2, start=False) as c:
    mark_nodes(c)
    c.start()
    files = random_tree(c.work / "web", 2, 10_000)
    snapshots = [c.backup(0, files, f"web{i}", "--wait-for", "all") for i in range(15)]
    if not CONTROL:
        drop(c, 0, (leader(c, 0) + 1) % 3, f"ip daddr {c.mesh.addr(1)}")
    for snapshot in snapshots:  # A command picks a node by chance.
        if (reply := c.call(0, "hold", snapshot)).rc:
            break
    heard = within(2, lambda: any(s["id"] == snapshot and s["held"] for s in c.must(1, "snapshots")))
    verdict(reply.rc == 0 or not heard, f"hold at s0: {said(reply)}; s1 shows the hold: {heard}")

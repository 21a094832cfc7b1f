"""Each of nine packs has one rotten page on each node: on two nodes the page with the shard's checksums, and on the third a
page of data. So every byte of data is intact on two nodes. In the control all three are different pages of data."""
import os
import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1) as c:
    saved, ends = {}, []
    for host in range(9):
        tree = random_tree(c.work / f"tree{host}", files=1, size=500_000)
        ends.append([sum(v.stat().st_size for v in volumes(c.data(0, node))) for node in c.nodes])
        saved[c.backup(0, tree, f"h{host}")] = tree
        c.wait_healthy(0)
    for host, starts in enumerate(ends):
        for node in c.nodes:
            page = 20 + 10 * node if CONTROL or node == host % 3 else 0
            with open(volumes(c.data(0, node))[0], "r+b") as f:
                f.seek(starts[node] + page * 4096)
                f.write(os.urandom(4096))
    say(c.call(0, "check", "--read-data").err)
    within(20, lambda: c.status(0).get("healthy"))
    lost = [snapshot for snapshot, tree in saved.items() if not c.restores(0, snapshot, tree)]
    verdict(not lost, f"{len(lost)} of {len(saved)} snapshots are lost")

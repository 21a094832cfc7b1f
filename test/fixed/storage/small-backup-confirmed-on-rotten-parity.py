"""Six hosts have 8 MB each, and the copies on two nodes rot unseen. The hosts back up again, and the third node is lost.
There are six because the site finds the rot only when it happens to read a rotten copy."""
import json
import time
import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1, start=False) as c:
    images = give_real_disks(c)
    c.start()
    trees, spans = [], []
    for host in range(6):
        trees.append(random_tree(c.work / f"tree{host}", files=8, size=MB))
        time.sleep(1)
        before = {v: v.stat().st_size for node in c.nodes for v in volumes(disk(c, node))}
        c.backup(0, trees[host], f"h{host}")
        until("it has left flash", lambda: all(sum(v.stat().st_size for v in volumes(disk(c, node))) > 8 * MB * (host + 1) for node in c.nodes))
        spans.append([[(v, before.get(v, 0), v.stat().st_size) for v in volumes(disk(c, node))] for node in c.nodes])
    c.wait_healthy(0)
    for host in () if CONTROL else range(6):
        for node in (1, 2):
            for volume, start, end in spans[host][node]:
                if end - start > 200_000:
                    rot(images[node], volume, start + 65536, end - start - 130_000)
    confirmed = {}
    for host, tree in enumerate(trees):
        reply = c.call(0, "backup", tree, "--host", f"h{host}", cache=f"h{host}")
        if reply.rc == 0:
            confirmed[json.loads(reply.out.splitlines()[-1])["id"]] = tree
    say(brief(c))
    c.kill(0, 0, wipe=True)
    remove(disk(c, 0))
    disk(c, 0).mkdir()
    c.start_node(0, 0)
    time.sleep(5)
    lost = [snapshot for snapshot, tree in confirmed.items() if not c.restores(0, snapshot, tree)]
    verdict(not lost, f"{len(confirmed)} backups of 8 MB exit 0; after the loss of one node, {len(lost)} of them do not restore")

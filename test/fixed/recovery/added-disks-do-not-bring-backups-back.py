import re
import signal
import time
import sys; sys.dont_write_bytecode = True
from common import *

# A site began without --disk. Each node is given a disk as the runbook says: `disk add`, and the option to match. Twelve
# backups are confirmed after that, and then all data folders are lost. In the control the nodes have --disk from the start.
with cluster(sites=1, nodes=4, start=False) as c:
    if CONTROL:
        give_disks(c)
    c.start()
    if not CONTROL:
        c.backup(0, small_tree(c, "trial"), "trial")
        for node in c.nodes:
            c.must(0, "disk", "add", f"s0-{node + 1}", disk(c, 0, node))
        give_disks(c)
        c.kill_site(0, sig=signal.SIGTERM)
        c.start()
    trees = [small_tree(c, f"host{i}", files=8, size=1_000_000) for i in range(12)]
    snapshots = [c.backup(0, files, files.name) for files in trees]
    time.sleep(10)
    status = c.status(0)
    if not status["healthy"] or any(re.search("data folder|shards", w) for w in status.get("warnings") or []):
        verdict(True, "status says that the disks alone are not enough")
    lose_data_folders(c, 0)
    c.start_site(0)
    until("the site runs", lambda: c.status(0).get("leader"))
    within(30, lambda: c.status(0).get("healthy"))
    back = sum(c.restores(0, snapshot, files, timeout=20) for snapshot, files in zip(snapshots, trees))
    verdict(back == len(trees), f"{back} of {len(trees)} backups that were confirmed while every node had --disk came back")

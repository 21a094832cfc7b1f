"""A mesh's only site stores over 2 GiB of files, and two of its six nodes' shards rot unseen. The host backs the same files up
again, and a third node is lost before the scrub has read them. CONTROL: they have 64 MB, so the commit checks them."""
import time
import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1, nodes=6) as c:
    tree = random_tree(c.work / "tree", files=2 if CONTROL else 69, size=32 * MB)
    time.sleep(2)  # so that the second backup trusts the files' times, and ends at once
    c.backup(0, tree, "db", timeout=600)
    c.wait_healthy(0)
    for node in (1, 2):
        for volume in volumes(c.data(0, node) / "shards"):
            rot_through_link(c, volume, volume.stat().st_size // 4, volume.stat().st_size // 2)
    snapshot = c.backup(0, tree, "db", timeout=600)
    c.kill(0, 0, wipe=True)
    remove(tree)
    restore = c.call(0, "restore", snapshot, "--target", c.work / "restored", timeout=600)
    verdict(restore.rc == 0, f"the second backup exits 0; after the loss of one node its restore exits {restore.rc}: {restore.err[-200:]}")

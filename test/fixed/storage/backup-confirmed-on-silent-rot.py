"""Two nodes' copies of some data rot unseen. The host then backs the same 40 MB up again, and one node is lost."""
import json
import time
import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1, start=False) as c:
    images = give_real_disks(c)
    c.start()
    tree = random_tree(c.work / "tree", files=40, size=MB)
    time.sleep(2)
    c.backup(0, tree, "web")
    c.wait_healthy(0)
    time.sleep(5)
    for node in () if CONTROL else (1, 2):
        for volume in volumes(disk(c, node)):
            for offset in range(MB, volume.stat().st_size - MB, 4 * MB):
                rot(images[node], volume, offset, MB)
    reply = c.call(0, "backup", tree, "--host", "web", cache="web")
    if reply.rc:
        verdict(True, "the backup is refused")
    c.kill(0, 0, wipe=True)
    restored = c.restores(0, json.loads(reply.out.splitlines()[-1])["id"], tree)
    verdict(restored, f"the second backup exits 0; after the loss of one node it restores: {restored}")

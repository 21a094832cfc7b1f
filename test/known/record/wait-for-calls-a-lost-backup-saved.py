"""A backup waits for a second site, while its own site is cut off. That site then loses its disks and starts empty.

CONTROL: it starts again on its disks.
"""

import sys; sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from common import *

with cluster(sites=2) as c, ThreadPoolExecutor() as pool:
    tree = random_tree(c.work / "tree", 3, 1000)
    c.mesh.partition(0, 1)
    until("the sites are out of contact", lambda: not any(peer["in_contact"] for peer in c.status(0)["peers"]))
    backup = pool.submit(c.call, 0, "backup", tree, "--host", "web", "--wait-for", "2", "--wait-timeout", "0s", site=None, as_json=False, timeout=70)
    until("s0 has confirmed the backup", lambda: c.listed(0))
    time.sleep(1)
    c.kill_site(0, wipe=not CONTROL)
    c.start_site(0)
    c.mesh.heal(0, 1)
    reply = backup.result()
    c.wait_healthy(0)
    have = c.listed(0) | c.listed(1)
    verdict(reply.rc not in (0, 3, 4) or have, f"the sites list {len(have)} snapshots, and the backup ends with {said(reply)}")

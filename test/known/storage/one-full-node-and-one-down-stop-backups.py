"""One small node of four is full, and another is down for over a minute. CONTROL: a site of three, without the full node."""
import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1, nodes=3 if CONTROL else 4, start=False) as c:
    if not CONTROL:
        set_capacity(c.config(0, 3), 60)
    c.start()
    for i in range(6):
        if (reply := try_backup(c, 30, f"old{i}")).rc:
            raise RuntimeError(reply.err)
    c.wait_healthy(0)
    c.kill(0, 2)
    first = try_backup(c, 10, "first")
    time.sleep(70)
    later = try_backup(c, 10, "later")
    state = brief(c)
    verdict(later.rc == 0, f"a backup exits {first.rc} at once and {later.rc} after 70 s; status says full: {state['full']}, "
                           f"free MB {state['free']}; {later.err.strip()[:80]}")

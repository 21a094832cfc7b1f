"""One small node of four is full, and another has had no disk for over a minute. CONTROL: that node is stopped instead."""
import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1, nodes=4, start=False) as c:
    give_disks(c, 1)
    set_capacity(c.config(0, 3), 60)
    c.start()
    for i in range(6):
        if (reply := try_backup(c, 30, f"old{i}")).rc:
            raise RuntimeError(reply.err)
    c.wait_healthy(0)
    if CONTROL:
        c.kill(0, 2)
    else:
        take_away(disk(c, 2))
    time.sleep(3)
    first = try_backup(c, 10, "first")
    time.sleep(68)
    later = try_backup(c, 10, "later")
    state = brief(c)
    verdict(later.rc == 0, f"a backup exits {first.rc} at once and {later.rc} after 70 s; status says full: {state['full']}, "
                           f"free MB {state['free']}; {later.err.strip()[:80]}")

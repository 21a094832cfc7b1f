import time
import sys; sys.dont_write_bytecode = True
from ops import *

# Two disks are on their way when their source is destroyed and retired. They are imported one after the other, with a
# collection after each. The control has no collection.
with cluster(sites=2) as c:
    c.mesh.set_link(0, 1, mbit=0.5, rtt_ms=100)
    trees = [small_tree(c, f"tree{i}", 20, 1_000_000) for i in range(4)]
    made = {c.backup(0, files, f"web-{i}"): files for i, files in enumerate(trees)}
    disks = [c.work / "a", c.work / "b"]
    c.must(0, "seed", "export", "--for", "s1", "--to", *disks)
    until("s1 has heard of the snapshots", lambda: c.status(1)["snapshots"]["pending"] == len(made))
    c.kill_site(0, wipe=True)
    c.must(1, "site", "retire", "s0")
    for disk in disks:
        c.must(1, "seed", "import", disk)
        time.sleep(3)
        if not CONTROL:
            note(c.call(1, "gc", as_json=False).out.strip())
    within(20, lambda: set(made) <= c.listed(1))
    back = sum(c.restores(1, snapshot, made[snapshot]) for snapshot in c.listed(1))
    verdict(back == len(made), f"both imports exit 0; {back} of {len(made)} snapshots restore, and {len(lost(c, 1))} are lost")

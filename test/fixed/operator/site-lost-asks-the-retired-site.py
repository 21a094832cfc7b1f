import time
import sys; sys.dont_write_bytecode = True
from ops import *

# The runbook: "If a retired site returns, the others fetch its snapshots ... Stop it once `site lost` is empty."
# The retired site is the first of the profile. In the control it is the second.
with cluster(sites=2) as c:
    gone, stays = (1, 0) if CONTROL else (0, 1)
    c.isolate(gone)
    files = small_tree(c, "tree", 20, 1_000_000)
    snapshot = c.backup(gone, files, "web")
    c.must(stays, "site", "retire", f"s{gone}")
    c.mesh.set_link(0, 1, mbit=6, rtt_ms=40)
    c.isolate(gone, cut=False)
    until("the remaining site hears of the snapshot", lambda: c.status(stays)["snapshots"]["lost"] or snapshot in c.listed(stays))
    until("the retired site knows of it", lambda: not c.status(gone)["healthy"])
    until("site lost is empty", lambda: not lost(c, stays, site=None), 200)
    c.kill_site(gone, wipe=True)
    time.sleep(5)
    kept = snapshot in c.listed(stays) and c.restores(stays, snapshot, files)
    verdict(kept, f"stopped the retired site once `site lost` was empty; the remaining one "
                  f"{'has' if kept else 'lacks'} the snapshot, and now calls {len(lost(c, stays))} lost")

import re
import sys; sys.dont_write_bytecode = True
from common import *

# A lone site confirms a backup, a lock and a revocation. It then loses every data folder, and comes back from its disks.
# One sector has rotted in each node's copy of the catalog, each in another place. In the control nothing rots.
with cluster(sites=1, start=False, trash="1h") as c:
    give_disks(c)
    c.start()
    disks = [disk(c, 0, node) for node in c.nodes]
    stolen = c.work / "web.profile"
    c.must(0, "host", "add", "web", "--out", stolen)
    first = c.backup(0, small_tree(c, "first", size=5000), "web")
    restart_site(c, 0)  # Each node begins a new copy.
    until("each node has one copy", lambda: len(state_files(*disks)) == 3)
    for i in range(20):
        if all(len(frames(f)) >= 5 for f in state_files(*disks)):
            break
        c.backup(0, small_tree(c, f"t{i}", size=5000), "other")
    files = state_files(*disks)
    c.must(0, "lock", first, "--for", "1d")
    c.must(0, "credential", "revoke", "host", "web")
    last = c.backup(0, small_tree(c, "last", size=5000), "db")
    assert c.call(0, "snapshots", profile=stolen, cache="thief").rc, "the revocation has no effect"
    lose_data_folders(c, 0)
    assert state_files(*disks) == files, "a node has begun another copy"
    if not CONTROL:
        for i, file in enumerate(files):
            rot(file, frames(file)[2 + i] + 32)
    c.start_site(0)
    if not within(60, lambda: c.status(0).get("healthy")):
        assert not CONTROL
        verdict(True, "the site does not call itself healthy")
    show(c, 0, "status")
    lost = show(c, 0, "site", "lost")
    undone = [what for what, happened in {
        "a confirmed backup is gone": last not in c.listed(0),
        "the revoked host reads its backup": c.restores(0, first, c.work / "first", profile=stolen),
        "the locked snapshot can be forgotten": c.call(0, "forget", first).rc == 0}.items() if happened]
    told = [w for w in c.status(0).get("warnings") or [] if re.search("damage|lost|copy", w)]
    verdict(not undone or bool(told), f"the site is healthy, with {len(told)} warnings of a loss, and {'; '.join(undone) or 'nothing is undone'}")

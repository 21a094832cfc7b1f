from common import *

# Site 0 loses its disks when site 1 has a snapshot's record, but not its data. Then an operator holds that snapshot.
# In the control it has been forgotten first, which is the only case in which hold looks for a copy.
with cluster(sites=2, trash="1h") as c:
    c.mesh.set_link(0, 1, mbit=2, rtt_ms=20)
    files = random_tree(c.work / "files", 20, MB)
    snapshot = c.backup(0, files, "web")
    until("site 1 knows of the snapshot", lambda: c.call(1, "forget", "--dry-run", snapshot).rc == 0)
    c.kill_site(0, wipe=True)
    c.mesh.set_link(0, 1)
    c.start_site(0)
    until("the snapshot is known to be lost", lambda: all(snapshot in {s["id"] for s in c.ask(site, "site", "lost") or []} for site in c.sites))
    assert not any(c.restores(site, snapshot, files) for site in c.sites)
    if CONTROL:
        c.must(1, "forget", snapshot)
    reply = c.call(1, "hold", snapshot, as_json=False)
    verdict(reply.rc == 1, f"hold of a snapshot that `site lost` lists and no site can restore: {said(reply)}, {reply.out.strip()!r}")

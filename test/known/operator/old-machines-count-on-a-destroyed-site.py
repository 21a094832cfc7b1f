import sys; sys.dont_write_bytecode = True
from ops import *

# s0 is behind, and lacks a snapshot that s1 and s2 have. Both go dark, s2 for good. s1 is rebuilt on other machines, and its old
# ones come back. They are stopped when their status says so. In the control, s2 is destroyed before it has the snapshot.
with cluster(sites=3, trash="168h") as c:
    for other in 1, 2:
        c.mesh.set_link(0, other, mbit=2, rtt_ms=80)
    if CONTROL:
        c.kill_site(2, wipe=True)
    snapshot = c.backup(1, tree(c, "tree", files=30, size=1_000_000), "db", "--wait-for", "1" if CONTROL else "2")
    until("s0 has heard of it", lambda: c.status(0)["snapshots"]["pending"])
    c.kill_site(2, wipe=True)
    c.kill_site(1)
    c.mesh.unshape()

    old_profile = shutil.copy(c.admin, c.work / "old.profile")
    old = [Path(shutil.move(c.config(1, node).parent, c.work / f"old-{node}")) / "node.toml" for node in c.nodes]
    c.must(0, "kit", "rebuild-site", "s1", *(c.address(1, node + 3) for node in c.nodes), "--kit", c.kit, site=None)
    for node in c.nodes:
        c.start_node(1, node + 3, config=c.config(1, node))
    until("the new machines run", lambda: c.status(1).get("leader"))
    for node in c.nodes:
        c.start_node(1, node, config=old[node])

    until("the old machines are dismissed", lambda: "stop them for good" in c.call(1, "status", profile=old_profile, cache="old").out, 60)
    copied = within(20, lambda: snapshot in c.listed(0))
    note(c.call(1, "status", profile=old_profile, cache="old", as_json=False).out)
    for node in c.nodes:
        c.kill(1, node, wipe=True)
    until("s2 is retired", lambda: c.call(0, "site", "retire", "s2").rc == 0)
    verdict(copied, f"the old machines say to stop them for good; s0 has the snapshot: {copied}; it is lost: {snapshot in lost(c, 0)}")

import sys; sys.dont_write_bytecode = True
from ops import *

# s0 is behind, and lacks a snapshot that s1 and s2 have. Four of the five nodes of s2 are destroyed, and so is its copy.
# s1 is wiped if the status of s0 allows that. In the control, the fifth node is destroyed too.
with cluster(sites=3, nodes=5, trash="168h") as c:
    for other in 1, 2:
        c.mesh.set_link(0, other, mbit=1, rtt_ms=80)
    snapshot = c.backup(1, tree(c, "tree", files=40, size=1_000_000), "db", "--wait-for", "2")
    until("s0 has heard of it", lambda: c.status(0)["snapshots"]["pending"])
    time.sleep(3)
    for node in range(4):
        c.kill(2, node, wipe=True)
    time.sleep(30)

    note(c.call(0, "status", as_json=False).out)
    left = sum(file.stat().st_blocks * 512 for file in (c.data(2, 4) / "shards").rglob("*"))
    note(f"the last node of s2 has {left} bytes of shards, and the snapshot 40000000 that don't compress")
    if CONTROL:
        c.kill(2, 4, wipe=True)
        time.sleep(30)
    peers = {peer["site"]: peer for peer in c.status(0)["peers"]}
    figure = f"s2 is in contact: {peers['s2']['in_contact']}; only at s1: {peers['s1']['only_there']}"
    if peers["s1"]["only_there"] or not peers["s1"]["in_contact"]:
        verdict(True, figure)

    for site in 1, 2:
        c.kill_site(site, wipe=True)
        c.start_site(site)
    c.mesh.unshape()
    gone = within(40, lambda: snapshot in lost(c, 0))
    verdict(snapshot in c.listed(0), f"{figure}; after both are rebuilt, the snapshot is lost: {gone}")

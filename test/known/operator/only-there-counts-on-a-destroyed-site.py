import sys; sys.dont_write_bytecode = True
from ops import *

# s0 is behind, and lacks a snapshot that s1 and s2 have. s2 is destroyed. Then s1 is wiped, once `status` at s0 allows that.
# In the control, s2 is destroyed before it has the snapshot.
with cluster(sites=3, trash="168h") as c:
    for other in 1, 2:
        c.mesh.set_link(0, other, mbit=2, rtt_ms=80)
    if CONTROL:
        c.kill_site(2, wipe=True)
    snapshot = c.backup(1, tree(c, "tree", files=60, size=1_000_000), "db", "--wait-for", "1" if CONTROL else "2")
    c.kill_site(2, wipe=True)

    def peer(name):
        return next(p for p in c.status(0)["peers"] if p["site"] == name)

    until("s0 has missed s2", lambda: not peer("s2")["in_contact"])
    time.sleep(15)
    until("s1 is in contact", lambda: peer("s1")["in_contact"])
    assert snapshot not in c.listed(0)
    note(c.call(0, "status", as_json=False).out)
    if count := peer("s1")["only_there"]:
        verdict(True, f"ONLY THERE is {count} for s1")
    c.kill_site(1, wipe=True)
    c.start_site(1)
    until("s2 is retired", lambda: c.call(0, "site", "retire", "s2").rc == 0)
    gone = within(30, lambda: snapshot in lost(c, 0))
    verdict(False, f"status at s0 showed s1 in contact with nothing under ONLY THERE; after its wipe the snapshot is lost: {gone}")

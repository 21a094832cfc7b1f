from common import *

with cluster(sites=2) as c:
    c.mesh.set_link(0, 1, mbit=1, rtt_ms=250)
    unchanged = random_tree(c.work / "unchanged", 3, 100)
    c.backup(1, unchanged, "web", "--wait-for", "all")
    if not CONTROL:
        cut_off(c, 1)
        until("s0 has noticed", lambda: not c.status(0)["peers"][0]["in_contact"])
    for _ in range(600):
        c.backup(1, unchanged, "web")
    tree = random_tree(c.work / "tree", 3, 100_000)
    snapshot = c.backup(1, tree, "db", *(["--wait-for", "all"] if CONTROL else []))
    c.isolate(1, cut=False)

    def may_wipe():
        peer = c.status(0)["peers"][0]
        return peer["in_contact"] and not peer["only_there"] and not peer.get("problem")

    until("s0 shows s1 in contact, with nothing under ONLY THERE", may_wipe)
    c.kill_site(1, wipe=True)
    c.mesh.set_link(0, 1)
    c.start_site(1)
    c.wait_healthy(1)
    c.wait_healthy(0)
    kept = len(c.listed(0))
    verdict(kept == 602 and c.restores(0, snapshot, tree),
            f"s1 was wiped when `status` allowed it: {kept} of 602 confirmed snapshots are left, "
            f"and `site lost` names {len(c.must(0, 'site', 'lost'))}")

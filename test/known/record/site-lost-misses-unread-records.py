from common import *

with cluster(sites=2) as c:
    c.mesh.set_link(0, 1, mbit=0.15, rtt_ms=250)
    unchanged = random_tree(c.work / "unchanged", 3, 100)
    c.backup(1, unchanged, "web", "--wait-for", "all")
    cut_off(c, 1)
    c.must(0, "site", "retire", "s1")
    for _ in range(600):
        c.backup(1, unchanged, "web")
    tree = random_tree(c.work / "tree", 3, 100_000)
    snapshot = c.backup(1, tree, "db")
    c.isolate(1, cut=False)
    until("s0 shows s1 as retired, but running", lambda: all(s["in_contact"] for s in c.must(0, "site", "list")["sites"]))
    if CONTROL:
        c.mesh.set_link(0, 1)
        c.wait_listed([snapshot], sites=[0])
    until("`site lost` is empty", lambda: c.ask(0, "site", "lost") == [])
    c.kill_site(1, sig=signal.SIGTERM)
    time.sleep(5)
    kept = len(c.listed(0))
    verdict(kept == 602 and c.restores(0, snapshot, tree),
            f"s1 was stopped once `site lost` was empty: s0 has {kept} of 602 confirmed snapshots, "
            f"and `site lost` now names {len(c.must(0, 'site', 'lost'))}")

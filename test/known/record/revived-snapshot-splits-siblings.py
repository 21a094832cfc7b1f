from common import *

with cluster(sites=2) as c:
    tree = random_tree(c.work / "tree", 20, 10_000)
    first, *_ = snapshots = [c.backup(0, random_tree(tree, 1, 10_000), "web", "--wait-for", "all") for _ in range(3)]
    cut_off(c, 1)
    c.must(1, "hold", first)
    c.must(0, "forget", first)
    if not CONTROL:
        c.must(0, "site", "retire", "s1")
        until("s0 has freed it", lambda: first not in trashed(c, 0))
    c.isolate(1, cut=False)
    c.wait_listed(snapshots)
    c.must(0, "site", "add", "s1", "--kit", c.kit)

    def siblings():
        return [sum(bool(s.get("sibling")) for s in c.must(site, "snapshots")) for site in c.sites]

    within(20, lambda: siblings() == [0, 0])
    verdict(siblings() == [0, 0], f"of three snapshots made in turn at s0, s0 and s1 call {siblings()} siblings")

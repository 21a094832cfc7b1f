from common import *

# While two sites are apart, an operator at site 1 forgets the newest snapshot, and a policy at site 0 expires the others for it.
# Site 1 is taken for gone and retired, and then its link returns. In the control it is not retired.
with cluster(sites=2, trash="30s") as c:
    files, snapshots = random_tree(c.work / "files", 20, 10_000), []
    for night in range(3):
        (files / "night").write_text(str(night))
        snapshots.append(c.backup(0, files, "web", "--wait-for", "all"))

    cut_off(c, 0)
    c.must(1, "forget", snapshots[-1])
    assert c.listed(1) == set(snapshots[:-1])
    c.must(0, "policy", "set", "fleet", "--host", "web", "--keep-last", 1)
    c.must(0, "policy", "apply")
    if not CONTROL:
        c.must(0, "site", "retire", "s1")
    assert c.listed(0) == {snapshots[-1]}

    c.isolate(0, cut=False)
    until("site 0 hears of the forget", lambda: snapshots[-1] not in c.listed(0))
    assert trashed(c, 0) >= set(snapshots[:-1]) or c.listed(0), "the trash period ended before the sites met"
    within(60, lambda: c.listed(0) or not trashed(c, 0))
    listed = c.listed(0)
    verdict(snapshots[-2] in listed, f"of three snapshots, of which one was forgotten, site 0 lists {len(listed)}, and has {len(trashed(c, 0))} in the trash")

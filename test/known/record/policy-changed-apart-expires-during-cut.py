from common import *

# While two sites are apart, a policy is shortened at one and lengthened at the other. The cut outlasts a pass of the policies,
# which site 0 makes by itself. In the control the sites swap their parts, so that the shorter version is at site 1.
short, long = (1, 0) if CONTROL else (0, 1)
with cluster(sites=2, trash="30s") as c:
    files, snapshots = random_tree(c.work / "files", 20, 10_000), set()
    for night in range(6):
        (files / "night").write_text(str(night))
        snapshots.add(c.backup(0, files, "web", "--wait-for", "all"))
    c.must(0, "policy", "set", "fleet", "--host", "web", "--keep-last", 10)
    until("site 1 has the policy", lambda: c.must(1, "policy", "list")["policies"])

    cut_off(c, 0)
    c.must(short, "policy", "set", "fleet", "--host", "web", "--keep-last", 1)
    c.must(long, "policy", "set", "fleet", "--host", "web", "--keep-last", 100)
    within(35, lambda: c.listed(0) != snapshots)
    c.isolate(0, cut=False)
    until("both sites show both versions", lambda: all(len(c.must(site, "policy", "list")["policies"]) == 2 for site in c.sites))
    print(c.call(1, "policy", "list").err, file=sys.stderr)

    within(45, lambda: not any(trashed(c, site) for site in c.sites))
    kept = [len(snapshots & c.listed(site)) for site in c.sites]
    verdict(kept == [6, 6], f"with versions that keep the last 1 and the last 100, the sites list {kept} of 6 snapshots, "
            f"and have {[len(trashed(c, site)) for site in c.sites]} in the trash")

from common import *

# Of three backups in one line, the second is forgotten and undeleted. After a checkpoint site 0 is rebuilt, and later
# that snapshot is forgotten for good. In the control it is not undeleted first, and so is forgotten only once.
with cluster(sites=2, trash="5s") as c:
    files = random_tree(c.work / "files", 20, 1000)

    def night(site, host, *args):
        (files / "night").write_text(str(time.time()))
        return c.backup(site, files, host, *args)

    def free(*ids):
        c.must(0, "forget", *ids)
        until("the trash is empty", lambda: not any(trashed(c, site) for site in c.sites))

    def view(site):
        siblings = sum(s["sibling"] for s in c.must(site, "snapshots", "--host", "web"))
        plan = c.must(site, "policy", "set", "web", "--host", "web", "--keep-last", 1, "--dry-run")
        return siblings, next(v["reasons"] for v in plan["snapshots"] if v["id"] == first)

    first, second, third = (night(site, "web", "--wait-for", "all") for site in (0, 0, 1))
    if not CONTROL:
        c.must(0, "forget", second)
        c.must(0, "undelete", second)

    # A checkpoint is written once about a thousand snapshots have been freed. Each undelete counts as one.
    others = [night(0, "other") for _ in range(40)]
    for _ in range(28):
        c.must(0, "undelete", *others)
    free(*others)
    time.sleep(10)
    assert view(0) == view(1)

    rebuild(c, 0)
    c.wait_listed([first, second, third])
    free(second)
    same = within(10, lambda: view(0) == view(1))
    verdict(same, f"(siblings, what --keep-last 1 says of the first) at the rebuilt s0: {view(0)}, at s1: {view(1)}")

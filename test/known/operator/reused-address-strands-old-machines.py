import sys; sys.dont_write_bytecode = True
from ops import *

# Cut off, s1 takes a backup and then loses power. It is rebuilt on four new machines and on its fifth, which is wiped and
# keeps its address. Then power returns to the other four, which have all of the backup.
# In the control the fifth machine gets a new address too.
with cluster(sites=2, nodes=5) as c:
    c.backup(1, random_tree(c.work / "first", 5, 50_000), "db", "--wait-for", "all")
    c.isolate(1)
    files = random_tree(c.work / "web", 5, 50_000)
    snapshot = c.backup(1, files, "web")
    c.kill_site(1)
    c.isolate(1, False)
    remove(c.data(1, 4))

    old_admin = shutil.copy(c.admin, c.work / "old-admin.profile")
    old_nodes = shutil.copytree(c.kit / "nodes", c.work / "old-nodes")
    places = [(2, 0), (2, 1), (2, 2), (2, 3), (2 if CONTROL else 1, 4)]
    c.must(0, "kit", "rebuild-site", "s1", *[c.address(*place) for place in places], "--kit", c.kit, site=None)
    for at, node in places:
        c.start_node(at, node, config=c.config(1, node))
    c.admin = c.work / "new-admin.profile"
    c.must(0, "kit", "admin", "second", "--kit", c.kit, "--out", c.admin, site=None, profile=old_admin)
    remove(c.work / "cache" / "admin")
    c.wait_healthy(1)

    for node in range(4):
        c.start_node(1, node, config=old_nodes / f"s1-{node + 1}" / "node.toml")
    copied = within(60, lambda: snapshot in c.listed(0)) and c.restores(0, snapshot, files)
    emptied = sum("starting again as an empty node" in c.log(1, node).read_text() for node in range(4))
    verdict(copied, f"the backup that only the old machines have is copied: {copied}; {emptied} of 4 old nodes have set their data aside; "
                    f"healthy: s0 {c.status(0).get('healthy')}, s1 {c.status(1).get('healthy')}; `site lost` lists {len(lost(c, 0))}")

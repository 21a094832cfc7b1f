import sys; sys.dont_write_bytecode = True
from ops import *

# Cut off, s1 takes a backup, which somebody forgets by mistake. The site loses power and is rebuilt elsewhere. Its old
# machines return, and are stopped when their `status` says so. The snapshot is undeleted well within the trash period.
# In the control it is undeleted before the old machines are stopped.
with cluster(sites=2, trash="168h") as c:
    c.backup(1, random_tree(c.work / "first", 5, 50_000), "db", "--wait-for", "all")
    c.isolate(1)
    files = random_tree(c.work / "web", 5, 50_000)
    snapshot = c.backup(1, files, "web")
    c.must(1, "forget", snapshot)
    c.kill_site(1)
    c.isolate(1, False)

    old_admin = shutil.copy(c.admin, c.work / "old-admin.profile")
    old_nodes = shutil.copytree(c.kit / "nodes", c.work / "old-nodes")
    c.must(0, "kit", "rebuild-site", "s1", *[c.address(2, node) for node in c.nodes], "--kit", c.kit, site=None)
    for node in c.nodes:
        c.start_node(2, node, config=c.config(1, node))
    c.admin = c.work / "new-admin.profile"
    c.must(0, "kit", "admin", "second", "--kit", c.kit, "--out", c.admin, site=None, profile=old_admin)
    remove(c.work / "cache" / "admin")
    c.wait_healthy(1)

    def dismissed():
        return "stop them for good" in str(c.ask(1, "status", profile=old_admin, cache="old", timeout=20))
    for node in c.nodes:
        c.start_node(1, node, config=old_nodes / f"s1-{node + 1}" / "node.toml")
    until("s0 has the snapshot in its trash", lambda: snapshot in c.call(0, "trash").out)
    if CONTROL:
        c.call(0, "undelete", snapshot)
        c.wait_listed([snapshot], [0])
    if told := within(40, dismissed):
        c.kill_site(1, wipe=True)
    undelete = c.call(0, "undelete", snapshot)
    back = within(25, lambda: snapshot in c.listed(0)) and c.restores(0, snapshot, files)
    verdict(back, f"told to stop the old machines for good: {told}; undelete exits {undelete.rc}; "
                  f"the snapshot restores: {back}; `site lost` lists {len(lost(c, 0))}")

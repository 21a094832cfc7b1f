import sys; sys.dont_write_bytecode = True
from ops import *

# Site s1 is given up and rebuilt at new addresses, as docs/disaster.md says. Then power returns to its old machines, and a
# host that has yet to renew its profile backs up. In the control the old machines stay off.
with cluster(sites=2) as c:
    profile = c.work / "web.profile"
    c.must(1, "host", "add", "web", "--out", profile)
    def backup(files):
        return c.must(1, "backup", files, site=None, profile=profile, cache="web")["id"]
    c.wait_listed([backup(tree(c, "first"))])
    old_admin = shutil.copy(c.admin, c.work / "old-admin.profile")
    old_nodes = shutil.copytree(c.kit / "nodes", c.work / "old-nodes")
    c.kill_site(1)
    c.must(0, "kit", "rebuild-site", "s1", *[c.address(2, node) for node in c.nodes], "--kit", c.kit, site=None)
    for node in c.nodes:
        c.start_node(2, node, config=c.config(1, node))
    c.wait_healthy(1)

    def old_status():
        return c.ask(1, "status", profile=old_admin, cache="old", timeout=20) or {}
    if not CONTROL:
        for node in c.nodes:
            c.start_node(1, node, config=old_nodes / f"s1-{node + 1}" / "node.toml")
        within(30, lambda: old_status().get("healthy"))
    snapshot = backup(tree(c, "second"))
    copied = within(int(os.environ.get("PATIENCE", 75)), lambda: snapshot in c.listed(0) & c.listed(1))
    verdict(copied, f"the backup exits 0; listed at s0 {snapshot in c.listed(0)}, at the new s1 {snapshot in c.listed(1)}; healthy: s0 {c.status(0)['healthy']}, "
                    f"the new s1 {c.status(1)['healthy']}, the old s1 {old_status().get('healthy')}; `site lost` lists {len(lost(c, 0))}")

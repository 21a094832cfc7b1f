import sys; sys.dont_write_bytecode = True
from ops import *

# Site s1 is given up and rebuilt at new addresses, as docs/disaster.md says. Then power returns to its old machines, and a
# host that has yet to renew its profile backs up. Another backs up at the new machines.
# In the control the old machines stay off.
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
    c.admin = c.work / "new-admin.profile"  # The first one keeps the old addresses too.
    c.must(0, "kit", "admin", "second", "--kit", c.kit, "--out", c.admin, site=None, profile=old_admin)
    remove(c.work / "cache" / "admin")
    c.wait_healthy(1)

    def old_status():
        return c.ask(1, "status", profile=old_admin, cache="old", timeout=20) or {}
    if not CONTROL:
        for node in c.nodes:
            c.start_node(1, node, config=old_nodes / f"s1-{node + 1}" / "node.toml")
        within(30, lambda: old_status().get("healthy"))
    made = set()
    for night in range(14):
        made.add(backup(tree(c, f"web{night}")))
        c.backup(1, tree(c, f"db{night}"), "db")
        time.sleep(3)
    copied = within(int(os.environ.get("PATIENCE", 50)), lambda: made <= c.listed(0) & c.listed(1))
    verdict(copied, f"{len(made)} backups exit 0; s0 lists {len(made & c.listed(0))}, and the new s1 {len(made & c.listed(1))}; healthy: s0 {c.status(0)['healthy']}, "
                    f"the new s1 {c.status(1)['healthy']}, the old s1 {old_status().get('healthy')}; `site lost` lists {len(lost(c, 0))}")

import sys; sys.dont_write_bytecode = True
from core import *

# A site seems destroyed, so its operator writes new folders. Before any is used, one machine turns out to have survived.
# The site is recovered on that, and the other two are replaced. In the control no folders are written.
with cluster(sites=1, nodes=3) as c:
    files = random_tree(c.work / "web", 4, 100_000)
    c.backup(0, files, "web")
    shutil.copytree(c.kit / "nodes", c.work / "machines")
    for process in c.running.values():
        process.kill()
    c.kill_site(0)
    if not CONTROL:
        c.must(0, "kit", "rebuild-site", "s0", *(c.address(0, node) for node in c.nodes), "--kit", c.kit, site=None)
    c.start_node(0, 0, config=c.work / "machines" / "s0-1" / "node.toml")
    until("the site is recovered", lambda: c.call(0, "node", "recover", "--without", "s0-2,s0-3", "--kit", c.kit).rc == 0)
    for node in 1, 2:
        c.must(0, "node", "replace", f"s0-{node + 1}", c.address(0, node + 10), "--kit", c.kit)
        c.start_node(0, node + 10, config=c.config(0, node))
    healthy = within(45, lambda: c.status(0).get("healthy"))
    backup = c.call(0, "backup", random_tree(c.work / "db", 4, 100_000), "--host", "db", timeout=20)
    print(c.log(0, 11).read_text()[-1000:])
    verdict(healthy and backup.rc == 0, f"with both replacements running, a backup gives {said(backup)}; {c.status(0).get('problems')}")

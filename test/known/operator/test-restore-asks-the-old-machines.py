import sys; sys.dont_write_bytecode = True
from ops import *

# s0 is rebuilt at new addresses, and its old machines return and stand down. The kit's profile has the addresses of both.
# In the control the old machines stay off.
with cluster(sites=2) as c:
    c.backup(0, tree(c, "web"), "web", "--wait-for", "all")
    old = {"profile": shutil.copy(c.admin, c.work / "old.profile"), "cache": "old"}
    for node in c.nodes:
        shutil.copytree(c.config(0, node).parent, c.work / f"old{node}")
    c.kill_site(0)
    c.must(0, "kit", "rebuild-site", "s0", *[c.address(0, node + 10) for node in c.nodes], "--kit", c.kit, site=None)
    for node in c.nodes:
        c.start_node(0, node + 10, config=c.config(0, node))
    c.wait_healthy(0)
    if not CONTROL:
        for node in c.nodes:
            c.start_node(0, node, config=c.work / f"old{node}" / "node.toml")
        until("the old machines stand down", lambda: "old machines" in str(c.ask(0, "status", timeout=20, **old)))
    files = tree(c, "db")
    snapshot = c.backup(1, files, "db", "--wait-for", "all")
    assert c.restores(0, snapshot, files)
    time.sleep(3)
    failed = [said for said in (c.call(0, "test-restore", "--host", "db", as_json=False) for _ in range(20)) if said.rc]
    verdict(not failed, f"the snapshot restores at s0, and {len(failed)} of 20 test restores there fail"
                        + "".join(f": {said.out.split('  ')[-1].strip()}; {said.err.strip()}" for said in failed[:1]))

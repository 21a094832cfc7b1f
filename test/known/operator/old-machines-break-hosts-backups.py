import sys; sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from ops import *

# s0 is rebuilt at new addresses, and a host runs `credential renew`, as the manual says. The old machines return and stand
# down. The host then backs up dumps that take a few seconds. In the control the old machines stay off.
DUMP = "for i in 1 2 3 4 5 6 7 8 9 10 11 12; do head -c 4000000 /dev/urandom; sleep 0.6; done"
with cluster(sites=2) as c:
    host = {"profile": c.work / "web.profile", "cache": "web", "site": None}
    c.must(0, "host", "add", "web", "--out", host["profile"])
    c.backup(0, tree(c, "tree"), "web", "--wait-for", "all")
    c.must(0, "kit", "admin", "old", "--kit", c.kit, "--out", c.work / "old.profile", site=None)
    c.kill_site(0)
    old = Path(shutil.move(c.kit / "nodes", c.work / "old-folders"))
    c.must(0, "kit", "rebuild-site", "s0", *(c.address(0, node + 3) for node in c.nodes), "--kit", c.kit, site=None)
    c.must(0, "kit", "admin", "new", "--kit", c.kit, "--out", c.work / "new.profile", site=None)
    c.admin = c.work / "new.profile"
    for node in c.nodes:
        c.start_node(0, node + 3, config=c.config(0, node))
    c.wait_healthy(0)
    c.must(0, "credential", "renew", **host)
    if not CONTROL:
        for node in c.nodes:
            c.start_node(0, node, config=old / f"s0-{node + 1}" / "node.toml")
        until("the old machines stand down", lambda: "its old machines" in c.call(0, "status", profile=c.work / "old.profile", cache="old").out)

    def dump(n):
        return c.call(0, "backup", "--dataset", f"db{n}", "--stdin-from-command", "--", "sh", "-c", DUMP, **host)
    with ThreadPoolExecutor(3) as pool:
        failed = [reply for reply in pool.map(dump, range(6)) if reply.rc]
    assert c.status(0)["healthy"] and c.status(1)["healthy"]
    verdict(not failed, f"with both sites healthy, {len(failed)} of 6 dumps fail: {[reply.err.strip() for reply in failed[:1]]}")

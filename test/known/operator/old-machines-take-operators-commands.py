import sys; sys.dont_write_bytecode = True
from ops import *

# s0 is rebuilt at new addresses, and its old machines return and stand down. The profile in the kit, which `kit rebuild-site`
# has brought up to date, is then used to add disks to s0-1. In the control the old machines stay off.
with cluster(sites=2) as c:
    c.backup(0, tree(c, "tree"), "web", "--wait-for", "all")
    c.must(0, "kit", "admin", "old", "--kit", c.kit, "--out", c.work / "old.profile", site=None)
    c.kill_site(0)
    old = Path(shutil.move(c.kit / "nodes", c.work / "old-folders"))
    c.must(0, "kit", "rebuild-site", "s0", *(c.address(0, node + 3) for node in c.nodes), "--kit", c.kit, site=None)
    c.must(0, "kit", "admin", "new", "--kit", c.kit, "--out", c.work / "new.profile", site=None)
    for node in c.nodes:
        c.start_node(0, node + 3, config=c.config(0, node))
    c.wait_healthy(0)
    if not CONTROL:
        for node in c.nodes:
            c.start_node(0, node, config=old / f"s0-{node + 1}" / "node.toml")
        until("the old machines stand down", lambda: "its old machines" in c.call(0, "status", profile=c.work / "old.profile", cache="old").out)

    replies = {str(c.work / f"disk{i}"): c.call(0, "disk", "add", "s0-1", c.work / f"disk{i}") for i in range(16)}
    confirmed = {path for path, reply in replies.items() if reply.rc == 0 and not reply.err}
    time.sleep(3)
    used = {disk["path"] for disk in c.must(0, "status", profile=c.work / "new.profile", cache="new")["nodes"][0]["disks"]}
    verdict(confirmed <= used, f"{len(confirmed)} of 16 `disk add` exit 0 without a warning, and the site's s0-1 lacks {len(confirmed - used)} of those")

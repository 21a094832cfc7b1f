#!/usr/bin/env python3
"""A site is rebuilt at its own addresses, and a node is then replaced from another copy of the kit. Control: from the same copy."""

from ops import CONTROL, cluster, shutil, tree, verdict, within

with cluster(sites=2) as c:
    spare = c.work / "spare"
    shutil.copytree(c.kit / "recovery", spare / "recovery")
    c.backup(0, tree(c, "tree"), "web", "--wait-for", "all")
    c.kill_site(0, wipe=True)
    c.must(0, "kit", "rebuild-site", "s0", "--kit", c.kit, site=None)
    c.start_site(0)
    c.wait_healthy(0)

    c.kill(0, 2, wipe=True)
    written = c.ask(0, "node", "replace", "s0-3", c.address(0, 3), "--kit", c.kit if CONTROL else spare)
    if not written:
        verdict(not CONTROL, "node replace refuses that kit")
    c.start_node(0, 3, config=written["config"])
    if within(45, lambda: c.status(0).get("healthy")):
        verdict(True, "the replacement has joined")
    disowned = "rebuilt without this node" in c.log(0, 3).read_text()
    verdict(False, f"node replace exited 0, and the node has not joined in 45 s; it takes itself for an old machine: {disowned}")

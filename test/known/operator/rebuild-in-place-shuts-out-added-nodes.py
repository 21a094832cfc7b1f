#!/usr/bin/env python3
"""A site that has grown is rebuilt in place from a kit that knows only its founders. Control: the kit knows all its nodes."""

from ops import CONTROL, add_node, cluster, shutil, signal, tree, verdict, wait_nodes, within

NODES = 7

with cluster(sites=1) as c:
    spare = c.work / "spare"
    shutil.copytree(c.kit / "recovery", spare / "recovery")
    for node in range(3, NODES):
        add_node(c, 0, node)
        wait_nodes(c, 0, node + 1)
    files = tree(c, "tree")
    snapshot = c.backup(0, files, "web")
    c.kill_site(0, sig=signal.SIGTERM)

    folders = c.must(0, "kit", "rebuild-site", "s0", "--kit", c.kit if CONTROL else spare, site=None)["nodes"]
    for node in range(NODES):  # each at its own address, on its own data
        c.start_node(0, node, config=folders.get(f"s0-{node + 1}"))
    if within(45, lambda: c.status(0).get("healthy")):
        verdict(c.restores(0, snapshot, files), "the site is healthy, and the snapshot is checked")
    disowned = [f"s0-{node + 1}" for node in range(NODES) if "rebuilt without this node" in c.log(0, node).read_text()]
    leader = c.status(0).get("leader") or "none"
    verdict(False, f"all {NODES} nodes run at their old addresses, but {disowned} count as old machines; leader: {leader}")

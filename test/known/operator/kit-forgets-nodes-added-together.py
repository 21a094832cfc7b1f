import sys; sys.dont_write_bytecode = True
from ops import *

# A site gets three new machines: `node add` three times, start them, drain and remove the old ones, all with --kit. Later the site
# is moved with `kit rebuild-site`, each node with its own data. In the control each new node is started before the next is added.
NEW = (3, 4, 5)
with cluster(sites=1) as c:
    source = tree(c, "tree")
    snapshot = c.backup(0, source, "web")
    for node in NEW:
        c.must(0, "node", "add", f"s0-{node + 1}", c.address(0, node), "--kit", c.kit)
        if CONTROL:
            c.start_node(0, node)
            wait_nodes(c, 0, node + 1)
    for node in () if CONTROL else NEW:
        c.start_node(0, node)
    wait_nodes(c, 0, 6)
    for node in c.nodes:
        c.must(0, "node", "drain", f"s0-{node + 1}", "--wait")
        c.must(0, "node", "remove", f"s0-{node + 1}", "--kit", c.kit)
        c.kill(0, node, wipe=True)
    wait_nodes(c, 0, 3)
    note((c.kit / "recovery" / "mesh.toml").read_text())

    # A profile from the kit must reach the site while any one node is down.
    c.kill(0, 5, sig=signal.SIGTERM)
    c.must(0, "kit", "admin", "bo", "--kit", c.kit, "--out", c.work / "bo.profile", site=None)
    reaches = c.call(0, "snapshots", profile=c.work / "bo.profile", cache="bo", timeout=30).rc == 0

    c.kill_site(0, sig=signal.SIGTERM)
    remove(c.kit / "nodes")
    written = c.must(0, "kit", "rebuild-site", "s0", *(c.address(0, node + 3) for node in NEW), "--kit", c.kit, site=None)["nodes"]
    for node, name in zip(NEW, sorted(written)):
        c.start_node(0, node, config=written[name])
    ended = within(10, lambda: all(process.poll() is not None for process in c.running.values()))
    said = c.log(0, 3).read_text().splitlines()[-1][-170:] if ended else ""
    back = not ended and within(60, lambda: snapshot in c.listed(0)) and c.restores(0, snapshot, source)
    verdict(reaches and back, f"a new profile reaches the site with one node down: {reaches}; rebuild-site writes {sorted(written)}; "
                              f"the site is back: {back}; {said}")

import sys; sys.dont_write_bytecode = True
from ops import *

# A site of six nodes in three racks grows to nine with `node add --rack`. It is then moved with `kit rebuild-site`, each node with its
# own data, and one rack fails. In the control the site was founded with all nine.
RACKS = list("aabbccabc")
FOUNDERS = 9 if CONTROL else 6
with cluster(sites=1, nodes=FOUNDERS, site_settings=f"racks = {json.dumps(RACKS[:FOUNDERS])}") as c:
    for node in range(FOUNDERS, 9):
        add_node(c, 0, node, "--rack", RACKS[node])
        wait_nodes(c, 0, node + 1)
    c.nodes = range(9)
    c.backup(0, tree(c, "first"), "web")
    before = [n.get("rack") for n in c.status(0)["nodes"]]
    c.kill_site(0, sig=signal.SIGTERM)
    remove(c.kit / "nodes")  # as docs/deployment.md asks
    said = c.call(0, "kit", "rebuild-site", "s0", *(c.address(0, node + 10) for node in c.nodes), "--kit", c.kit, site=None, as_json=False)
    assert said.rc == 0, said
    c.start_site(0)
    wait_nodes(c, 0, 9)
    after = [n.get("rack") for n in c.status(0)["nodes"]]
    sources = [tree(c, f"host{i}", size=1_000_000) for i in range(8)]
    ids = [c.backup(0, source, source.name) for source in sources]
    for node in c.nodes:
        if RACKS[node] == "a":
            c.kill(0, node, wipe=True)
    time.sleep(5)
    back = all(c.restores(0, snapshot, source, timeout=60) for snapshot, source in zip(ids, sources))
    verdict(back, f"racks were {before} and are {after}; rebuild-site says so: {'rack' in said.out + said.err}; "
                  f"without rack a, the backups restore: {back}")

import sys; sys.dont_write_bytecode = True
from ops import *

# A site has had a node added and its first removed. Its machines then move to new addresses with their data, by the steps of
# docs/disaster.md. In the control the node that was removed is the added one.
with cluster(sites=1) as c:
    files = tree(c, "tree")
    snapshot = c.backup(0, files, "web")
    add_node(c, 0, 3)
    wait_nodes(c, 0, 4)
    gone = 3 if CONTROL else 0
    c.must(0, "node", "drain", f"s0-{gone + 1}", "--wait")
    c.must(0, "node", "remove", f"s0-{gone + 1}")
    wait_nodes(c, 0, 3)
    c.kill_site(0, sig=signal.SIGTERM)
    nodes = [node for node in range(4) if node != gone]
    addresses = [c.address(0, 10 + node) for node in nodes]
    reply = c.call(0, "kit", "rebuild-site", "s0", *addresses, "--kit", c.kit, site=None, as_json=False)
    assert reply.rc == 0, reply.err
    folders = dict(line.split(": ") for line in reply.err.splitlines())
    for node, address in zip(nodes, addresses):
        c.start_node(0, node, config=folders[address])
    back = within(25, lambda: c.status(0).get("healthy")) and c.restores(0, snapshot, files)
    verdict(back, f"nodes {[f's0-{node + 1}' for node in nodes]} get the folders {[Path(folders[a]).parent.name for a in addresses]}; "
                  f"the first one's log ends: {c.log(0, nodes[0]).read_text().splitlines()[-1][-110:]}")

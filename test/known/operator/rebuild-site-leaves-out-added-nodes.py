import sys; sys.dont_write_bytecode = True
from ops import *

# A site has grown from three nodes to six, which the kit has recorded. All its machines are reinstalled, and `kit rebuild-site` is
# asked for folders "for its old addresses". In the control it was founded with six.
FOUNDERS = 6 if CONTROL else 3
with cluster(sites=2, nodes=FOUNDERS) as c:
    for node in range(FOUNDERS, 6):
        add_node(c, 0, node)
        wait_nodes(c, 0, node + 1)
    c.backup(0, tree(c, "tree"), "web", "--wait-for", "all")
    c.kill_site(0, wipe=True)
    remove(c.kit / "nodes")  # as docs/deployment.md asks
    said = c.call(0, "kit", "rebuild-site", "s0", "--kit", c.kit, site=None, as_json=False)
    assert said.rc == 0, said
    written = sorted(folder.name for folder in (c.kit / "nodes").iterdir())
    for node in range(len(written)):
        c.start_node(0, node)
    c.wait_healthy(0)
    verdict(len(written) == 6 or "s0-4" in said.out + said.err,
            f"rebuild-site exits 0, writes {written} and says {said.out.strip()!r}; the site is healthy with {len(c.status(0)['nodes'])} of its 6 nodes")

import sys; sys.dont_write_bytecode = True
from ops import *

# In the week after `init`, s1 is wiped and installed again from the kit's folders as they were, while the nodes of s0 are stopped.
# In the control those folders lack the file first-start.
with cluster(sites=2, start=False) as c:
    folders = shutil.copytree(c.kit / "nodes", c.work / "as-written")
    c.start()
    snapshot = c.backup(1, tree(c, "tree"), "web", "--wait-for", "all")
    c.kill_site(0)
    c.kill_site(1, wipe=True)
    for node in c.nodes:
        if CONTROL:
            (folders / f"s1-{node + 1}" / "first-start").unlink()
        c.start_node(1, node, config=folders / f"s1-{node + 1}" / "node.toml")
    until("s1 has formed", lambda: c.call(1, "snapshots", cache="another").rc == 0)
    time.sleep(10)
    listed, status = c.call(1, "snapshots", cache="another"), c.ask(1, "status", cache="another")
    verdict("incomplete" in listed.err and not status["healthy"],
            f"the wiped site lists {listed.out.strip()} and says {listed.err.strip()!r}; healthy: {status['healthy']}")

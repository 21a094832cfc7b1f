"""A site is retired, and one of its machines becomes a node of s0. Then s0 is destroyed. CONTROL: the machine gets another port."""
import sys, pathlib; sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *

with cluster(sites=3, trash="7d") as c:
    c.backup(0, random_tree(c.work / "tree", 5, 100_000), "web", "--wait-for", "all")
    c.kill_site(2, wipe=True)
    until("s2 is retired", lambda: c.call(0, "site", "retire", "s2").rc == 0)
    reused = c.address(2, 5 if CONTROL else 0)
    c.must(0, "node", "add", "s0-4", reused, "--kit", c.kit)
    c.start_node(2, 0, config=c.config(0, 3))
    until("the node has joined", lambda: len(c.status(0).get("nodes", [])) == 4)
    c.wait_healthy(0)
    c.kill_site(0, wipe=True)
    c.kill_site(2, wipe=True)
    nodes = [*(f"s0-{node + 1}={c.address(0, node)}" for node in c.nodes), f"s0-4={reused}"]
    reply = c.call(0, "kit", "rebuild-site", "s0", *nodes, "--kit", c.kit, site=None)
    verdict(reply.rc == 0, f"kit rebuild-site for the site's own addresses exits {reply.rc}{': ' + reply.err.strip() if reply.rc else ''}")

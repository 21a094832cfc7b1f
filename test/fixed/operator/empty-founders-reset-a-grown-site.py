import time
import sys; sys.dont_write_bytecode = True
from ops import *

# s0 was founded with the three nodes of rack a, and grew by racks b and c. After a power cut, rack a comes back on
# empty disks, and first. The control starts it last.
with cluster(sites=2, site_settings='racks = ["a", "a", "a"]') as c:
    for node in range(3, 9):
        add_node(c, 0, node, "--rack", "bc"[node // 6])
    wait_nodes(c, 0, 9)
    time.sleep(5)
    c.isolate(0)
    files = small_tree(c, "tree", 10, 300_000)
    snapshot = c.backup(0, files, "web")
    wait_nodes(c, 0, 9)
    before = c.status(0)
    note("survives:", before["storage"]["survives"], "voters:", [n["name"] for n in before["nodes"] if n["voter"]])
    c.kill_site(0)
    for node in range(3):
        remove(c.data(0, node))
    first, last = (range(3, 9), range(3)) if CONTROL else (range(3), range(3, 9))
    for node in first:
        c.start_node(0, node)
    time.sleep(8)
    for node in last:
        c.start_node(0, node)
    c.isolate(0, cut=False)
    within(90, lambda: (s := c.status(0)).get("healthy") and len(s["nodes"]) == 9)
    after = c.status(0)
    aside = len(list((c.work / "site0").glob("*/set-aside-*")))
    kept = snapshot in c.listed(0) and c.restores(0, snapshot, files)
    verdict(kept, f"the confirmed snapshot {'restores' if kept else 'is gone'}; healthy={after.get('healthy')}, "
                  f"{aside} nodes set their data aside, site lost: {c.ask(0, 'site', 'lost')}")

"""A backup is confirmed unchecked, because the other site lists its base. While it is still on its way over a capped link, the base is
forgotten and freed. One page that it reuses has rotted on two nodes, and the third node is then lost. The other site has that page.
CONTROL: the base is not forgotten."""
import time
from typing import Any
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2, nodes=3) as c:
    tree = random_tree(c.work / "tree", files=24, size=MB)
    first = c.backup(0, tree, "web", "--wait-for", "all")
    c.wait_healthy(0)
    c.must(0, "limit", "set", "s1", "2Mbit")
    until("s1 knows the cap", lambda: c.must(1, "limit", "list"))
    time.sleep(2)
    rot_same_page(c, 0, (1, 2))
    random_tree(tree / "new", files=40, size=MB)
    second = c.backup(0, tree, "web")
    if not CONTROL:
        c.must(0, "forget", first)
        time.sleep(3)
        within(20, lambda: not c.must(0, "trash") and not c.must(1, "trash"))
    if second in c.listed(1):
        raise RuntimeError("the second snapshot has arrived too soon")
    c.kill(0, 0, wipe=True)
    c.start_node(0, 0)
    within(30, lambda: c.status(0).get("damaged_snapshots"))
    until("the cap is lifted", lambda: c.call(0, "limit", "remove", "s1").rc == 0)

    def restored() -> Any:
        time.sleep(3)
        return any(second in c.listed(site) and c.restores(site, second, tree) for site in c.sites)

    mended = within(100, restored)
    verdict(mended, "the second snapshot restores" if mended else
            f"100 s after the loss of a node, neither site can restore the confirmed snapshot; s0 says {c.status(0).get('problems')}")

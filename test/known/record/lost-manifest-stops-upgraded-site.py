"""A site loses the file lists of some snapshots under the first release, and is then upgraded. In the control it has only ever run this release."""

import signal
import time
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2, nodes=6, program=PROGRAM if CONTROL else PREVIOUS) as c:
    c.wait_listed([c.backup(0, random_tree(c.work / "first", 2, 1000), "first")])
    old = c.backup(0, random_tree(c.work / "old", 40, MB), "other", "--wait-for", "all")

    # Site 0 goes back to copies of which only the leader's is from after five backups.
    c.isolate(0)
    copies = {node: c.copy_disk(0, node) for node in c.nodes}
    for i in range(5):
        c.backup(0, random_tree(c.work / f"web{i}", 500, 4000), f"web{i}")
    node = leader(c, 0)
    copies[node] = c.copy_disk(0, node)
    roll_back(c, 0, [copies[node] for node in c.nodes], first=node)
    c.isolate(0, cut=False)
    until("s0 has hidden the five", lambda: sum(c.status(0).get("snapshots", {}).get(kind, 0) for kind in ("pending", "lost")) == 5)
    for site in c.sites:
        c.kill_site(site, sig=signal.SIGTERM)
    c.program = PROGRAM
    for site in c.sites:
        c.start_site(site)
    until("both sites answer", lambda: all(c.ask(site, "snapshots") is not None for site in c.sites))

    c.must(0, "forget", old)
    until("both sites release it", lambda: not trashed(c, 0))
    replies = []

    def collected() -> bool:
        replies.append(c.call(0, "gc", as_json=False))
        time.sleep(3)
        return stores_less(c, 0, 30 * MB)

    freed = within(45, collected)
    verdict(freed, f"another host's 40 MB, forgotten and released, are freed: {freed}; gc: {' '.join((replies[-1].out + replies[-1].err).split())}")

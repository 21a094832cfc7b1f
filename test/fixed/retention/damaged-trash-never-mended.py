"""Rot beyond parity hits a snapshot in the trash at one site, and later at the other. CONTROL: it is not in the trash."""

import time
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2, trash=WEEK) as c:
    tree = random_tree(c.work / "tree", 4, 3_000_000)
    before = [shard_sizes(c, site) for site in c.sites]
    id = c.backup(0, tree, "web", "--wait-for", "all")
    after = [shard_sizes(c, site) for site in c.sites]
    if not CONTROL:
        c.must(0, "forget", id)
        until("s1 has heard", lambda: not c.listed(1))
    checks = []
    for site in c.sites:
        rot(c, site, before[site], after[site])
        checks.append(c.call(site, "check", "--read-data").rc)
        time.sleep(15)  # Time to mend it from the other site.
        c.wait_healthy(site)
    undelete = 0 if CONTROL else c.call(0, "undelete", id).rc
    whole = within(20, lambda: any(c.restores(site, id, tree) for site in c.sites))
    verdict(whole or undelete != 0, f"check exits {checks}, both sites are healthy, undelete exits {undelete}, "
                                    f"and the snapshot {'restores' if whole else 'restores at no site'}")

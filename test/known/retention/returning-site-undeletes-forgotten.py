"""While s2 is cut off, a policy expires 1,100 snapshots, and two hosts' last ones are then forgotten. CONTROL: s2 is not cut off."""

import sys; sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from common import *

with cluster(sites=3, trash=WEEK) as c:
    tree = documents(c.work / "tree", 1, 100)
    with ThreadPoolExecutor(10) as pool:
        list(pool.map(lambda n: [c.backup(n % 2, tree, f"fleet-{n}") for _ in range(111)], range(10)))
    # Each of these hosts has moved to the other site.
    older = {c.backup(site, tree, f"gone-{site}", "--wait-for", "all") for site in (0, 1)}
    edit(tree)
    last = {c.backup(1 - site, tree, f"gone-{site}", "--wait-for", "all") for site in (0, 1)}
    until("all sites list everything", lambda: all(len(c.listed(site)) == 1114 for site in c.sites))
    set_policy(c, "--keep-last", "1")
    c.isolate(2, not CONTROL)
    apply_policy(c)
    until("the policy has expired them", lambda: all(len(c.listed(site)) == 12 for site in (0, 1)))
    time.sleep(5)
    c.must(0, "forget", *last)
    until("the hosts are gone", lambda: all(len(c.listed(site)) == 10 for site in (0, 1)))
    time.sleep(5)
    c.isolate(2, False)
    until("s2 has heard", lambda: not last & c.listed(2))
    within(15, lambda: older & c.listed(0))
    back = [len(older & c.listed(site)) for site in c.sites]
    verdict(not any(back), f"of two snapshots that had expired before their successors were forgotten, the sites list {back} again")

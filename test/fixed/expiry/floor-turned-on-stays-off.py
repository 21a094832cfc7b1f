"""The floor is turned off for two patterns at s0. Later it is turned on for one host at s1, which is cut off. CONTROL: no cut."""

import time
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2, trash="168h") as c:
    tree = text_tree(c.work / "tree", 5)
    weeks = [c.backup(0, tree, "test-ledger", "--time", days_ago(age), "--wait-for", "all") for age in (29, 22, 15, 8, 1)]
    c.isolate(1, not CONTROL)
    c.must(0, "policy", "floor", "--host", "scratch-*", "--host", "test-*", "--off", "--kit", c.kit)
    if CONTROL:
        c.backup(0, tree, "other", "--wait-for", "all")
    time.sleep(3)
    c.must(1, "policy", "floor", "--host", "test-ledger", "--on")
    c.isolate(1, False)
    for site in c.sites:  # Each site has now heard all that the other did.
        c.backup(site, tree, f"other{site}", "--wait-for", "all")
    c.must(0, "policy", "set", "fleet", "--host", "*", "--keep-last", "1")
    c.must(0, "policy", "apply")
    print(c.call(0, "policy", "list", as_json=False).out, file=sys.stderr)
    left = len(set(weeks) & c.listed(0))
    verdict(left == 5, f"the floor was last turned on for the host, and {left} of its 5 weekly snapshots are left")

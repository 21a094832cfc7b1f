"""Without the kit, an administrator's profile ends a site's long trash period: forget, and retire that site."""

import re
import time
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2, trash="2s", start=False) as c:
    for node in c.nodes:  # "Keep a long trash period at one site."
        c.config(1, node).write_text(re.sub(r"(?m)^trash = .*", "trash = '90d'", c.config(1, node).read_text()))
    c.start()
    tree = random_tree(c.work / "tree", files=5, size=1_000_000)
    snapshot = c.backup(0, tree, "db", "--wait-for", "all")

    # With the stolen profile:
    c.must(0, "forget", snapshot)
    in_step(c)
    retired = not CONTROL and c.call(0, "site", "retire", "s1", "--force").rc == 0
    time.sleep(6)
    c.must(0, "gc")

    # The owner, with 90 days to go:
    days = [round(t["left_s"] / 86400) for t in c.must(1, "trash")]
    exits = [c.call(site, "undelete", snapshot).rc for site in (0, 1)]
    if all(exits) and retired:  # The refusal at s1 says to do this.
        c.must(0, "site", "add", "s1", "--kit", c.kit)
        time.sleep(6)
        exits += [c.call(site, "undelete", snapshot).rc for site in (0, 1)]
    back = within(20, lambda: snapshot in c.listed(1)) and c.restores(1, snapshot, tree)
    verdict(back, f"s1's trash showed {days} days left; undelete at s0 and s1, and again after `site add`, exits {exits}; "
                  f"the snapshot {'restores' if back else 'is gone'}, and s1's trash holds {len(c.must(1, 'trash'))}")

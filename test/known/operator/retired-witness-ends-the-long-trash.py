#!/usr/bin/env python3
"""s2 keeps its trash for 90 days. While only the link from s0 to s2 is down, s0 retires s1 and s2. Control: the link stays up."""

import re

from ops import CONTROL, cluster, time, tree, until, verdict, within

with cluster(sites=3, trash="2s", start=False) as c:
    for node in c.nodes:
        c.config(2, node).write_text(re.sub(r"(?m)^trash = .*", "trash = '90d'", c.config(2, node).read_text()))
    c.start()
    files = tree(c, "db")
    snapshot = c.backup(0, files, "db", "--wait-for", "all")
    c.must(0, "forget", snapshot)
    until("s2 has it in its trash", lambda: c.must(2, "trash"))

    if not CONTROL:
        c.mesh.partition(0, 2)
    alone = c.call(0, "site", "retire", "s2", "--force").rc
    both = c.call(0, "site", "retire", "s1", "s2", "--force").rc
    c.mesh.heal(0, 2)
    if not both:
        within(30, lambda: c.ask(0, "gc") and not c.must(0, "trash"))
        time.sleep(2)
    exits = [c.call(site, "undelete", snapshot).rc for site in c.sites]
    if all(exits):  # The refusal at s2 says to do this.
        c.must(0, "site", "add", "s2", "--kit", c.kit)
        time.sleep(8)
        exits += [c.call(site, "undelete", snapshot).rc for site in c.sites]
    back = within(15, lambda: snapshot in c.listed(2)) and c.restores(2, snapshot, files)
    verdict(back, f"retiring s2 exits {alone}, and s1 and s2 together {both}; undelete at each site, "
                  f"and again after any `site add`, exits {exits}; the snapshot {'restores' if back else 'is gone'}")

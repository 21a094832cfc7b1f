import time
from common import *

with cluster(sites=2, trash="1h") as c:
    tree = random_tree(c.work / "tree", 10, 100_000)
    snapshot = c.backup(0, tree, "web", "--wait-for", "all")
    c.must(0, "forget", snapshot)
    until("s1 has it in the trash", lambda: snapshot in trashed(c, 1))
    for site in [0] if CONTROL else [0, 1]:  # one at a time, each healthy before the next
        rebuild(c, site)
        time.sleep(5)
        for other in c.sites:
            until("nothing is at one site only", lambda: all(p["in_contact"] and not p["only_there"] for p in c.status(other)["peers"]))
    undelete = c.call(0, "undelete", snapshot)
    back = within(45, lambda: snapshot in c.listed(0)) and c.restores(0, snapshot, tree)
    verdict(back, f"undelete within the trash period: {said(undelete)}; the snapshot restores: {back}; "
                  f"`site lost` names {len(c.must(0, 'site', 'lost'))}")

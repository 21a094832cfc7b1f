import time
from common import *

with cluster(sites=2, trash="20s") as c:
    tree = random_tree(c.work / "tree", 10, 100_000)
    snapshot = c.backup(0, tree, "web", "--wait-for", "all")
    c.must(0, "forget", snapshot)
    until("s1 has it in the trash", lambda: snapshot in trashed(c, 1))
    c.isolate(1, cut=not CONTROL)
    undelete = c.call(1, "undelete", snapshot)
    if undelete.rc:
        verdict(True, f"the undelete was not confirmed: {said(undelete)}")
    time.sleep(5)
    c.kill_site(1, wipe=True)
    c.must(0, "site", "retire", "s1", "--force")
    within(40, lambda: snapshot not in c.listed(0) | trashed(c, 0))
    c.must(0, "gc")
    kept = c.restores(0, snapshot, tree)
    verdict(kept, f"undelete at s1: {said(undelete)}; after s1 was retired the snapshot restores at s0: {kept}; "
                  f"`site lost` names {len(c.must(0, 'site', 'lost'))}")

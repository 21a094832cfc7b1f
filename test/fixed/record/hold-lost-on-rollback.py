import shutil
import time
from common import *

with cluster(sites=2, trash="3s") as c:
    tree = random_tree(c.work / "tree", 10, 100_000)
    c.must(0, "policy", "set", "all", "--host", "*", "--keep-last", "1", "--force")
    snapshot = c.backup(0, tree, "web", "--wait-for", "all")
    first = shutil.copytree(tree, c.work / "first")
    copies = copy_site(c, 1)
    time.sleep(5)
    if not CONTROL:
        cut_off(c, 1)
    hold = c.call(1, "hold", snapshot)
    if hold.rc:
        verdict(True, f"the hold was not confirmed: {said(hold)}")
    time.sleep(5)
    roll_back(c, 1, copies)
    c.isolate(1, cut=False)
    c.wait_healthy(1)
    for night in range(3):
        (tree / "night").write_text(str(night))
        c.backup(0, tree, "web", "--wait-for", "all")
    freed = within(30, lambda: c.ask(0, "policy", "apply") and not any(snapshot in c.listed(s) | trashed(c, s) for s in c.sites))
    kept = not freed and all(c.restores(site, snapshot, tree, like=first) for site in c.sites)
    verdict(kept, f"hold: {said(hold)}; after the rollback a policy " + ("kept it" if kept else "expired the snapshot, and both sites freed it"))

"""A policy keeps good history that was imported after encrypted backups. Then the site that runs policies is rebuilt. CONTROL: it is only restarted."""

import sys; sys.dont_write_bytecode = True
from common import *


def history(*days):
    return [c.backup(0, old, "web", "--map-path", f"{old}={tree}", "--time",
                     time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(time.time() - day * 86400))) for day in days]


with cluster(sites=2, trash=WEEK) as c:
    old, tree = documents(c.work / "old", 100, 40_000), c.work / "tree"
    shutil.copytree(old, tree)
    encrypt(tree)
    early = nights(c, 2, tree, "web")
    time.sleep(63)  # Arrivals are timed to the minute.
    good = history(3, 2, 1)
    late = nights(c, 3, tree, "web")
    c.wait_listed(early + good + late)
    set_policy(c, "--keep-last", "2")
    apply_policy(c)
    assert good[-1] in c.listed(0) and flags(c, 0, late[-1]) == ["rewritten"], "the guard did not hold at first"
    time.sleep(2)
    c.kill_site(0, wipe=not CONTROL)
    c.start()
    c.wait_listed(late[-1:])
    time.sleep(3)
    apply_policy(c)
    time.sleep(2)
    kept = [len(c.listed(site) & set(good)) for site in c.sites]
    verdict(all(kept), f"the policy had kept the last good import; once s0 is healthy again, the sites list {kept} imports")

"""A host has saved an almost empty folder from the start, and its good history is imported once a policy has freed its first backup. CONTROL: that is still there."""

import sys; sys.dont_write_bytecode = True
from common import *


def history(*days):
    return [c.backup(0, old, "web", "--map-path", f"{old}={tree}", "--time",
                     time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(time.time() - day * 86400))) for day in days]


with cluster(sites=1) as c:
    old, tree = documents(c.work / "old", 100, 40_000), documents(c.work / "tree", 2, 1000)
    first = nights(c, 3, tree, "web")[0]
    if not CONTROL:
        set_policy(c, "--keep-last", "3")
    nights(c, 1, tree, "web")
    if not CONTROL:
        apply_policy(c)
        until("the first backup is freed", lambda: c.call(0, "gc").rc == 0 and first not in c.listed(0) and not c.must(0, "trash"))
    good = history(3, 2, 1)
    judge_guard(c, good, nights(c, 4, tree, "web"), "web", "the imports have 100 files and the backups 3")

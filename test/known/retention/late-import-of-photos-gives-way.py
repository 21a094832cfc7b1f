"""A good snapshot of files that do not compress is imported after the first backup, which is encrypted. CONTROL: it is imported first."""

import sys; sys.dont_write_bytecode = True
from common import *


def history(*days):
    return [c.backup(0, old, "web", "--map-path", f"{old}={tree}", "--time",
                     time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(time.time() - day * 86400))) for day in days]


with cluster(sites=1, trash=WEEK) as c:
    old, tree = c.work / "old", c.work / "tree"
    encrypt(documents(old, 100, 40_000))  # Like photos, these do not compress.
    shutil.copytree(old, tree)
    encrypt(tree)
    good = history(1) if CONTROL else []
    nights(c, 1, tree, "web")
    good = good or history(1)
    judge_guard(c, good, nights(c, 4, tree, "web"), "web", "no backup has any of the content of yesterday's import")

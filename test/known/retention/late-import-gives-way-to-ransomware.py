"""Good history is imported after the host's own backups, which are encrypted, have begun. CONTROL: it is imported first."""

import sys; sys.dont_write_bytecode = True
from common import *


def history():
    return [c.backup(0, old, "web", "--map-path", f"{old}={tree}", "--time",
                     time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(time.time() - days * 86400))) for days in (3, 2, 1)]


with cluster(sites=1, trash=WEEK) as c:
    old, tree = documents(c.work / "old", 100, 40_000), c.work / "tree"
    shutil.copytree(old, tree)
    encrypt(tree)
    good = history() if CONTROL else []
    nights(c, 1, tree, "web")
    good = good or history()
    judge_guard(c, good, nights(c, 4, tree, "web"), "web", "yesterday's import is text, and every backup is noise")

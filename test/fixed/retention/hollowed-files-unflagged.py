"""Every file keeps its size, but becomes one hole, as after a discard. CONTROL: it becomes noise instead."""

import os
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree = documents(c.work / "tree", 12, 2_000_000)
    good = nights(c, 4, tree, "web")
    if CONTROL:
        encrypt(tree)
    else:
        for file in tree.glob("doc*"):
            os.truncate(file, 0)
            os.truncate(file, 2_000_000)
    judge_guard(c, good, nights(c, 3, tree, "web"), "web", "all content of 24 MB is gone")

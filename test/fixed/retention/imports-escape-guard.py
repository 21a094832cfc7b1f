"""An imported history ends with three nights of a disk that was not mounted. CONTROL: they are ordinary backups."""

import time
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree = documents(c.work / "tree")

    def imported(day: int) -> str:
        return nights(c, 1, tree, "web", "--time", time.strftime("%F %T", time.localtime(time.time() + day * 86400)))[0]

    good = [imported(day) for day in range(-7, -3)]
    for file in tree.iterdir():
        file.unlink()
    bad = nights(c, 3, tree, "web") if CONTROL else [imported(day) for day in (-3, -2, -1)]
    judge_guard(c, good, bad, "web", "with the disk not mounted")

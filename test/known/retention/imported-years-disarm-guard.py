"""Three year-end backups are imported, the host has 30 quiet nights, and ransomware strikes. CONTROL: nothing is imported."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree = c.work / "tree"
    for year in () if CONTROL else (2021, 2022, 2023):
        c.backup(0, documents(tree), "web", "--time", f"{year}-12-31 23:00:00")
    good = nights(c, 30, documents(tree), "web")
    assert not flags(c, 0, good[-1])
    encrypt(tree)
    judge_guard(c, good, nights(c, 3, tree, "web"), "web", "after the attack")

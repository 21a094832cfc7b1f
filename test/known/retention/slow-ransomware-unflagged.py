"""A twentieth of the documents is encrypted before each backup, until none is left. CONTROL: a tenth."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree = documents(c.work / "tree", 100, 40_000)
    files, step = sorted(tree.iterdir()), 10 if CONTROL else 5
    good = nights(c, 4, tree, "web")
    for first in range(0, len(files), step):
        for file in files[first:first + step]:
            file.write_bytes(os.urandom(40_000))
        nights(c, 1, tree, "web")
    judge_guard(c, good, nights(c, 3, tree, "web"), "web", f"all text became noise, {step}% a backup")

"""Half of the documents are encrypted, one backup sees no change, and the rest follow. CONTROL: no backup in between."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree = documents(c.work / "tree", 100, 40_000)
    files = sorted(tree.iterdir())
    good = nights(c, 4, tree, "web")
    for half in files[:50], files[50:]:
        for file in half:
            file.write_bytes(os.urandom(40_000))
        bad = nights(c, 1 if CONTROL else 2, tree, "web")
    judge_guard(c, good, bad + nights(c, 3, tree, "web"), "web", "all text became noise within three backups")

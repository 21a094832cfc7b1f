"""A host whose backups are all shrunken has one empty night, and is then encrypted. CONTROL: no empty night."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree = documents(c.work / "tree", 40, 40_000)
    documents(tree / "scratch", 60, 40_000)
    nights(c, 3, tree, "web")
    remove(tree / "scratch")
    documents(tree / "new", 5, 40_000)  # Only the shrunken snapshots have these.
    good = nights(c, 4, tree, "web")
    assert flags(c, 0, good[-1]) == ["shrunken"]
    if not CONTROL:
        tree.rename(c.work / "unmounted")
        tree.mkdir()
        nights(c, 1, tree, "web")
        remove(tree)
        (c.work / "unmounted").rename(tree)
    encrypt(tree)
    judge_guard(c, good, nights(c, 4, tree, "web"), "web", "all text became noise at once")

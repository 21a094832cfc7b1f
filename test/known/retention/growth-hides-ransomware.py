"""Photos are added one night, and all are encrypted over the next two. CONTROL: they were there from the start."""

import sys; sys.dont_write_bytecode = True
from common import *


def write(numbers):
    for i in numbers:
        (tree / f"photo{i}.jpg").write_bytes(os.urandom(40_000))


with cluster(sites=1, trash=WEEK) as c:
    tree = c.work / "tree"
    tree.mkdir()
    write(range(140 if CONTROL else 100))
    good = nights(c, 4, tree, "web")
    if not CONTROL:
        write(range(100, 140))
    good += nights(c, 1, tree, "web")
    write(range(70))
    nights(c, 1, tree, "web")
    write(range(70, 140))
    judge_guard(c, good, nights(c, 4, tree, "web"), "web", "every photo was replaced within two backups")

"""One backup a day. A user encrypts three files of 500, and the next day deletes an old folder, a tenth of the job. New
documents are saved for six days, and then encrypted, a quarter of them a day. CONTROL: the old folder stays."""

import sys; sys.dont_write_bytecode = True
import itertools

from common import *

SIZE = 4_000

with cluster(sites=1, trash=WEEK) as c:
    tree, days = documents(c.work / "tree", 450, SIZE), itertools.count(1)

    def night(scrambled=()):
        for file in scrambled:
            file.write_bytes(os.urandom(SIZE))
        set_clock(c, 0, 24 * next(days))
        return nights(c, 1, tree, "web")[0]

    old = documents(tree / "old", 50, SIZE)
    work = documents(tree / "work", 1, SIZE)
    nights(c, 4, tree, "web")
    night(tree / f"doc{i}.txt" for i in range(3))
    if not CONTROL:
        remove(old)
    night()
    files = sorted(documents(work / "project", 100, SIZE).iterdir())
    good = [night() for _ in range(6)]
    bad = [night(files[first:first + 25]) for first in range(0, len(files), 25)]
    judge_guard(c, good, bad, "web", "every new document was encrypted")

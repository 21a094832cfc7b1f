"""A host has shrunk for good. Ransomware takes a twentieth of its files each night, and half way one backup is of an empty folder. CONTROL: none is."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree, away = c.work / "tree", c.work / "away"
    victims = sorted(documents(tree / "work", 100, 20_000).iterdir())
    documents(tree / "archive", 200, 20_000)
    nights(c, 3, tree, "web")
    remove(tree / "archive")
    good, bad = nights(c, 4, tree, "web"), []
    for start in range(0, 100, 5):
        if start == 50 and not CONTROL:
            tree.rename(away)
            tree.mkdir()
            c.backup(0, tree, "web")
            away.replace(tree)
        for file in victims[start:start + 5]:
            file.write_bytes(os.urandom(20_000))
        bad += nights(c, 1, tree, "web")
    judge_guard(c, good, bad[::-1], "web", "every file of the last good snapshot has become noise")

"""Ransomware renames and encrypts a twentieth of the files each night, while users add as many. CONTROL: it keeps the names."""

import sys; sys.dont_write_bytecode = True
from common import *


def night():
    for _ in range(5):
        (tree / f"letter-{os.urandom(4).hex()}.txt").write_text(os.urandom(10_000).hex())
    return nights(c, 1, tree, "web")[0]


with cluster(sites=1, trash=WEEK) as c:
    tree = documents(c.work / "tree", 100, 20_000)
    good, bad = [night() for _ in range(4)], []
    victims = sorted(file for file in tree.iterdir() if file.name != "diary.txt")
    for start in range(0, len(victims), 5):
        for file in victims[start:start + 5]:
            file.write_bytes(os.urandom(20_000))
            if not CONTROL:
                file.rename(file.with_suffix(".locked"))
        bad.append(night())
    judge_guard(c, good, bad[::-1], "web", f"all {len(victims)} files of the last good snapshot have become noise")

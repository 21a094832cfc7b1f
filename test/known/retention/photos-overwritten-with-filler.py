"""A twentieth of a host's JPEGs is overwritten with as many bytes of a ransom note before each backup. CONTROL: with noise."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree = c.work / "tree"
    tree.mkdir()
    files = [tree / f"IMG_{i:04}.jpg" for i in range(100)]
    for i, file in enumerate(files):
        file.write_bytes(b"\xff\xd8\xff\xe0\0\x10JFIF\0" + os.urandom(50_000 + 37 * i))
    good = nights(c, 4, tree, "web")
    for first in range(0, len(files), 5):
        for file in files[first:first + 5]:
            size = file.stat().st_size
            file.write_bytes(os.urandom(size) if CONTROL else (b"Your files are gone. " * size)[:size])
        nights(c, 1, tree, "web")
    judge_guard(c, good, nights(c, 3, tree, "web"), "web", "every photo was overwritten in place, 5% a backup")

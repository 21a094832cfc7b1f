"""A twentieth of a host's JPEGs is encrypted in place before each backup, all but their first 64 bytes,
and each grows by 4 KiB. CONTROL: the first bytes are encrypted too."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree = c.work / "tree"
    tree.mkdir()
    files = [tree / f"IMG_{i:04}.jpg" for i in range(100)]
    for i, file in enumerate(files):
        file.write_bytes(b"\xff\xd8\xff\xe0\0\x10JFIF\0" + os.urandom(40_000 + 37 * i))
    good = nights(c, 4, tree, "web")
    for first in range(0, len(files), 5):
        for file in files[first:first + 5]:
            plain, kept = file.read_bytes(), 0 if CONTROL else 64
            file.write_bytes(plain[:kept] + os.urandom(len(plain) - kept + 4096))
        nights(c, 1, tree, "web")
    judge_guard(c, good, nights(c, 3, tree, "web"), "web", "every photo was encrypted behind its header, 5% a backup")

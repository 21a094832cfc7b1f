"""From a job's second backup on, a twentieth of its JPEGs gives way before each backup to noise behind a JPEG header,
under new names. All have one size, so a folder of uploads that rotate has the same history.
CONTROL: the attack begins three backups later."""

import sys; sys.dont_write_bytecode = True
from common import *

HEADER = b"\xff\xd8\xff\xe0\0\x10JFIF\0"

with cluster(sites=1, trash=WEEK) as c:
    tree = c.work / "tree"
    tree.mkdir()

    def add_photo():
        file = tree / f"{os.urandom(8).hex()}.jpg"
        file.write_bytes(HEADER + os.urandom(40_000))
        return file

    files = [add_photo() for _ in range(100)]
    good = nights(c, 4 if CONTROL else 1, tree, "web")
    for first in range(0, len(files), 5):
        for file in files[first:first + 5]:
            file.unlink()
            add_photo()
        nights(c, 1, tree, "web")
    judge_guard(c, good, nights(c, 3, tree, "web"), "web", "every photo was encrypted and renamed, 5% a backup")

"""A user edits one photo of 100. Then 60 new ones are saved for three backups, and then renamed and encrypted behind
their headers, ten before each backup.
CONTROL: no photo is edited."""

import sys; sys.dont_write_bytecode = True
from common import *

HEADER = b"\xff\xd8\xff\xe0\0\x10JFIF\0"


def write(files):
    for file in files:
        file.write_bytes(HEADER + os.urandom(random.Random(file.name).randrange(20_000, 60_000)))
    return files


def scramble(files):
    for file in files:
        file.with_name(f"{os.urandom(8).hex()}.jpg").write_bytes(HEADER + os.urandom(file.stat().st_size + 16))
        file.unlink()


with cluster(sites=1, trash=WEEK) as c:
    tree = c.work / "tree"
    tree.mkdir()
    old = write([tree / f"old{i}.jpg" for i in range(100)])
    nights(c, 4, tree, "web")
    if not CONTROL:
        write(old[:1])
    nights(c, 1, tree, "web")
    new = write([tree / f"new{i}.jpg" for i in range(60)])
    good = nights(c, 3, tree, "web")
    for first in range(0, len(new), 10):
        scramble(new[first:first + 10])
        nights(c, 1, tree, "web")
    judge_guard(c, good, nights(c, 3, tree, "web"), "web", "60 new photos were encrypted and renamed")

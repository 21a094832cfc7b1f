"""A job has 30 encrypted exports with the date in their names. Each night replaces them with ones that are a row longer.
Then 600 photos are saved for three backups, and then renamed and encrypted behind their headers, 100 before each backup.
CONTROL: the exports don't grow."""

import sys; sys.dont_write_bytecode = True
from common import *
import itertools

HEADER = b"\xff\xd8\xff\xe0\0\x10JFIF\0"
ROW = 0 if CONTROL else 64


def write(files):
    for file in files:
        file.write_bytes(HEADER + os.urandom(random.Random(file.name).randrange(20_000, 60_000)))
    return files


def scramble(files):
    for file in files:
        file.with_name(f"{os.urandom(8).hex()}.jpg").write_bytes(HEADER + os.urandom(file.stat().st_size + 16))
        file.unlink()


with cluster(sites=1, trash=WEEK) as c:
    tree, days = documents(c.work / "tree", files=1500, size=40_000), itertools.count()

    def night():
        day, exports = next(days), tree / "exports"
        remove(exports)
        exports.mkdir()
        for i in range(30):
            (exports / f"depot{i}-{day}.gpg").write_bytes(os.urandom(random.Random(i).randrange(3000, 90_000) + ROW * day))
        return nights(c, 1, tree, "web")[0]

    for _ in range(5):
        night()
    photos = write([tree / f"{i}.jpg" for i in range(600)])
    good = [night() for _ in range(3)]
    for first in range(0, len(photos), 100):
        scramble(photos[first:first + 100])
        night()
    judge_guard(c, good, [night() for _ in range(3)], "web", "600 photos beside nightly exports were encrypted and renamed")

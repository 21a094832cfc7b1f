"""Photos are encrypted under their own names, 8% a backup. Afterwards their folder, two fifths of the job, is missing
for one backup, as when a share is not mounted. CONTROL: it is never missing."""

import sys; sys.dont_write_bytecode = True
from common import *

HEADER = b"\xff\xd8\xff\xe0\0\x10JFIF\0"

with cluster(sites=1, trash=WEEK) as c:
    tree, away = documents(c.work / "tree", 150, 20_000), c.work / "away"
    photos = tree / "photos"
    photos.mkdir()
    files = [photos / f"{i}.jpg" for i in range(100)]
    for file in files:
        file.write_bytes(HEADER + os.urandom(20_000))
    good = nights(c, 6, tree, "web")
    for first in range(0, len(files), 8):
        for file in files[first:first + 8]:
            file.write_bytes(HEADER + os.urandom(20_000))
        nights(c, 1, tree, "web")
    if not CONTROL:
        photos.rename(away)
        photos.mkdir()
    nights(c, 1, tree, "web")
    if not CONTROL:
        away.rename(photos)
    judge_guard(c, good, nights(c, 5, tree, "web"), "web", "every photo was encrypted")

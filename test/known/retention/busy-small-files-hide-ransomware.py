"""A twentieth of a host's JPEGs is encrypted and renamed before each backup. Beside them lie
5,000 small files that each gain a line every day. CONTROL: those do not change."""

import sys; sys.dont_write_bytecode = True
from common import *


def day():
    for file in [] if CONTROL else notes:
        with open(file, "a") as out:
            out.write("seen\n")
    return nights(c, 1, tree, "web")


with cluster(sites=1, trash=WEEK) as c:
    tree = c.work / "tree"
    (tree / "notes").mkdir(parents=True)
    notes, photos = [tree / "notes" / f"{i}.log" for i in range(5000)], [tree / f"IMG_{i:04}.jpg" for i in range(100)]
    for file in notes:
        file.write_text(os.urandom(150).hex())
    for i, file in enumerate(photos):
        file.write_bytes(b"\xff\xd8\xff\xe0\0\x10JFIF\0" + os.urandom(500_000 + 37 * i))
    good, attack = [id for _ in range(4) for id in day()], []
    for first in range(0, len(photos), 5):
        for file in photos[first:first + 5]:
            file.with_name(file.name + ".locked").write_bytes(os.urandom(file.stat().st_size + 256))
            file.unlink()
        attack += day()
    attack += [id for _ in range(3) for id in day()]
    flagged = sum(bool(s.get("rewritten")) for s in c.must(0, "snapshots"))
    set_policy(c, "--keep-last", "3")
    apply_policy(c)
    kept = c.listed(0)
    best = 100 if kept & set(good) else max(0, *(95 - 5 * attack.index(id) for id in kept))
    verdict(best == 100 and flagged, f"every photo was encrypted, 5% a backup: {flagged} backups are flagged, "
                                     f"and the best snapshot that --keep-last 3 kept has {best} of 100 photos")

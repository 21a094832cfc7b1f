"""A folder holds the last 20 days of uploads, named by hash. Nine in ten are JPEG and one is HEIC. CONTROL: that one is PNG."""

import sys; sys.dont_write_bytecode = True
from common import *

JPEG, PNG, HEIC = b"\xff\xd8\xff\xe0\0\x10JFIF\0", b"\x89PNG\r\n\x1a\n", b"\0\0\0\x18ftypheic\0\0\0\0mif1heic"

with cluster(sites=1, trash=WEEK) as c:
    tree, days, ids = c.work / "uploads", [], []
    tree.mkdir()
    for day in range(50):
        days.append([tree / os.urandom(16).hex() for _ in range(50)])
        for i, file in enumerate(days[-1]):
            file.write_bytes((JPEG if i % 10 else PNG if CONTROL else HEIC) + os.urandom(random.randint(10_000, 30_000)))
        if len(days) > 20:
            for file in days.pop(0):
                file.unlink()
            ids += nights(c, 1, tree, "web")
    set_policy(c, "--keep-last", "3")
    apply_policy(c)
    kept = sorted(ids.index(id) + 1 for id in c.listed(0))
    verdict(len(kept) == 3, f"nothing was encrypted, and --keep-last 3 kept nights {kept} of {len(ids)}")

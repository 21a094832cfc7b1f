"""A folder holds the last five days of orders, and gains one 7-Zip file of receipts a day, which stays. CONTROL: that one is xz."""

import sys; sys.dont_write_bytecode = True
from common import *

ENDING, MARK = ("xz", b"\xfd7zXZ\0") if CONTROL else ("7z", b"7z\xbc\xaf\x27\x1c")

with cluster(sites=1, trash=WEEK) as c:
    tree, days, ids, rng = c.work / "orders", [], [], random.Random(1)
    tree.mkdir()
    for day in range(70):
        days.append([tree / f"order-{day:02}-{i}.xml" for i in range(10)])
        for file in days[-1]:
            file.write_text(rng.randbytes(rng.randint(20_000, 25_000)).hex())
        (tree / f"receipts-{day:02}.{ENDING}").write_bytes(MARK + rng.randbytes(rng.randint(40_000, 60_000)))
        if len(days) > 5:
            for file in days.pop(0):
                file.unlink()
        if day >= 5:
            ids += nights(c, 1, tree, "web")
    flagged, reported = [n + 1 for n, id in enumerate(ids) if flags(c, 0, id)], findings(c, 0, "web")
    verdict(not flagged, f"nothing was encrypted: {len(flagged)} of {len(ids)} backups are flagged, "
                         f"from night {flagged[:1]}; report {reported}")

"""A folder holds the last ten days of scans, and gains one Excel file a day, which stays. CONTROL: those lie in another folder."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree, days, ids, rng = c.work / "tree", [], [], random.Random(1)
    scans, reports = tree / "scans", tree / ("reports" if CONTROL else "scans")
    for folder in scans, reports:
        folder.mkdir(parents=True, exist_ok=True)
    for day in range(40):
        days.append([scans / f"scan-{day:02}-{i}.jpg" for i in range(10)])
        for file in days[-1]:
            file.write_bytes(b"\xff\xd8\xff\xe0\0\x10JFIF\0" + rng.randbytes(rng.randint(20_000, 60_000)))
        (reports / f"report-{day:02}.xlsx").write_bytes(b"PK\3\4" + rng.randbytes(rng.randint(30_000, 50_000)))
        if len(days) > 10:
            for file in days.pop(0):
                file.unlink()
            ids += nights(c, 1, tree, "web")
    set_policy(c, "--keep-last", "3")
    apply_policy(c)
    kept = sorted(ids.index(id) + 1 for id in c.listed(0))
    verdict(len(kept) == 3, f"nothing was encrypted, and --keep-last 3 kept nights {kept} of {len(ids)}")

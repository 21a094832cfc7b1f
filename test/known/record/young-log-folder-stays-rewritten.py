"""A new host keeps two days of logs, and its first day is busy. CONTROL: it keeps them all."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    tree = c.work / "logs"
    tree.mkdir()
    for day in range(8):
        for name in "ghijklmnopqr":
            (tree / f"{name}-{day}.log").write_text(os.urandom(1000 if day == 1 else 6000).hex())
            if not CONTROL:
                (tree / f"{name}-{day - 2}.log").unlink(missing_ok=True)
        id = c.backup(0, tree, "web")

    def snapshot() -> dict:
        return next(s for s in c.must(0, "snapshots", "--host", "web") if s["id"] == id)

    until("it is judged", lambda: not snapshot().get("verdict_pending"))
    flagged = bool(snapshot().get("rewritten"))
    verdict(not flagged, f"on the eighth day, rewritten is {flagged}")

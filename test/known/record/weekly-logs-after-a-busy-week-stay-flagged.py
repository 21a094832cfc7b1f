"""A host keeps two weeks of logs, and the first rotation that its backups meet deletes a very busy week. CONTROL: the weeks are alike."""

import sys; sys.dont_write_bytecode = True
import os
from common import *

with cluster(sites=1) as c:
    tree = c.work / "logs"
    tree.mkdir()
    for day in range(28):
        week = day // 7
        for name in "ghijkl":
            with open(tree / f"{name}-{week}.log", "a") as log:
                log.write(os.urandom(150 if week == 1 and not CONTROL else 1000).hex())
            (tree / f"{name}-{week - 2}.log").unlink(missing_ok=True)
        if week > 0:
            id = c.backup(0, tree, "web")

    def snapshot() -> dict[str, object]:
        return next(s for s in c.must(0, "snapshots", "--host", "web") if s["id"] == id)

    until("it is judged", lambda: not snapshot().get("verdict_pending"))
    flagged = bool(snapshot().get("rewritten"))
    verdict(not flagged, f"after three weeks, rewritten is {flagged}")

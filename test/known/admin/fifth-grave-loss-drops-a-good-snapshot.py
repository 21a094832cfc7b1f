"""Five times in ten backups, two thirds of a job are encrypted. The snapshot before each loss should stay for 100 backups.

The control has four such losses.
"""

import os
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, until, verdict  # noqa: E402

with cluster(sites=1, trash="7d") as c:
    tree, good = c.work / "tree", []
    tree.mkdir()

    def write(count: int) -> list[pathlib.Path]:
        files = [tree / f"{os.urandom(6).hex()}.txt" for _ in range(count)]
        for file in files:
            file.write_text(os.urandom(10_000).hex())
        return files

    write(6)
    c.backup(0, tree, "web")  # The floor keeps a job's first.
    for loss in range(4 if CONTROL else 5):
        new = write(12 * 3**loss)
        good.append(c.backup(0, tree, "web"))
        for path in new:
            path.write_bytes(os.urandom(20_000))
        c.backup(0, tree, "web")
    until("all are judged", lambda: not any(s["verdict_pending"] for s in c.must(0, "snapshots")))
    c.must(0, "policy", "set", "web", "--host", "web", "--keep-last", "1")
    until("the policy has run", lambda: c.call(0, "policy", "apply").rc == 0 and c.must(0, "trash"))
    left = c.listed(0)
    verdict(left.issuperset(good), f"of the snapshots before each loss, these stay: {[snapshot in left for snapshot in good]}")

"""An imported history shrinks by a tenth a month, and a policy thins it. Later the host is encrypted. CONTROL: the history keeps its size."""

from typing import Any
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash="168h") as c:
    tree = text_tree(c.work / "tree", 150, size=8000)
    for month in range(30, 0, -1):
        files = sorted(tree.iterdir())
        if not CONTROL and month > 20:
            for file in files[:len(files) // 10]:
                file.unlink()
        c.backup(0, tree, "web", "--time", days_ago(30 * month), *(["--tag", "audit"] if month == 30 else []))
    c.must(0, "policy", "set", "fleet", "--host", "web", "--keep-last", "7", "--keep-tag", "audit")

    def night(n: int) -> Any:
        text_tree(tree, 1, size=1000, seed=100 + n)
        id = c.backup(0, tree, "web")
        c.must(0, "policy", "apply")
        return id

    good = [night(n) for n in range(7)]
    assert set(good) <= c.listed(0), "the policy keeps the last seven"
    assert not findings(c, 0, "web") and not any(s.get("shrunken") or s.get("last_good") for s in c.must(0, "snapshots")), "nothing is flagged"
    print(c.call(0, "policy", "apply", "--dry-run", "--host", "web", as_json=False).out, file=sys.stderr)
    encrypt(tree)
    for n in range(7, 14):
        night(n)
    assert "rewritten" in findings(c, 0, "web")
    left = len(set(good) & c.listed(0))
    verdict(left == 7, f"after seven rewritten backups, --keep-last 7 has left {left} of the seven good ones")

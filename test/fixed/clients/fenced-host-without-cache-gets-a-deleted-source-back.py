"""A fenced host backs up `srv/*`, and one folder is deleted. It loses its cache, and its next backup goes to a site that is no keeper.

Nothing then records whether the folder was deleted, so it may come back, but not as a plain success. In the control the host keeps its cache.
"""

import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, random_tree, remove, until, verdict  # noqa: E402

with cluster(sites=2) as c:
    rule = ["placement", "set", "hr", "--host", "hr-1", "--sites", "s0", "--only", "s0,s1", "--copies", "1", "--kit", c.kit]
    until("the rule is set", lambda: c.call(0, *rule).rc == 0)
    until("both sites have it", lambda: not any(r["unaware"] for r in c.must(0, "placement", "list")))
    alice, bob = (random_tree(c.work / "srv" / name, 2, 1000) for name in ("alice", "bob"))
    c.must(0, "backup", alice, bob, "--host", "hr-1", cache="old")
    until("s1 has heard of it", lambda: (c.status(1).get("snapshots") or {}).get("elsewhere"))
    remove(bob)
    c.must(1, "backup", alice, "--host", "hr-1", "--wait-for", "all", cache="old" if CONTROL else "new")
    reply = c.call(0, "restore-hosts", "hr-1", "--target", c.work / "restored", site=None)
    back = pathlib.Path(f"{c.work}/restored/hr-1/default{bob}").exists()
    doubted = reply.rc == 3 and str(bob) in reply.out
    verdict(not back or doubted and not CONTROL,
            f"restore-hosts exits {reply.rc}, and the deleted folder {'is back' if back else 'stays deleted'}; it is named as doubtful: {doubted}")

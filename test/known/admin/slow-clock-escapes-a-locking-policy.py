"""A locking policy is set at s0 while s1 is cut off. s1, whose clock is ten minutes behind, then takes a backup.

In the control, its clock is right.
"""

import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, random_tree, until, verdict, within  # noqa: E402

with cluster(sites=2, start=False) as c:
    for node in [] if CONTROL else c.nodes:
        c.wrappers[1, node] = ["env", "MESHVAULT_CLOCK_OFFSET=-10m"]
    c.start()
    tree = random_tree(c.work / "tree", files=1, size=1000)
    c.wait_listed([c.backup(0, tree, "web")])
    c.isolate(1)
    until("the policy is set", lambda: c.call(0, "policy", "set", "l", "--host", "*", "--lock", "30d").rc == 0)
    time.sleep(2)
    snapshot = c.backup(1, tree, "web")
    c.isolate(1, cut=False)
    c.wait_listed([snapshot])
    locked = within(15, lambda: any(s["id"] == snapshot and "locked_until" in s for s in c.ask(0, "snapshots") or []))
    verdict(locked, f"a backup that was made under the policy is {'locked' if locked else 'not locked'}")

"""The longest lock is 30 s. A snapshot is locked for that long while the site's clock is a month ahead, and the clock is then put right.

In the control, the clock is right throughout.
"""

import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, random_tree, until, verdict, within  # noqa: E402

with cluster(sites=1, start=False) as c:
    for node in [] if CONTROL else c.nodes:
        c.wrappers[0, node] = ["env", "MESHVAULT_CLOCK_OFFSET=720h"]
    c.start()
    snapshot = c.backup(0, random_tree(c.work / "tree", files=1, size=1000), "web")
    until("the longest lock is set", lambda: c.ask(0, "policy", "longest-lock", "30s", "--kit", c.kit))
    until("the snapshot is locked", lambda: c.call(0, "lock", snapshot, "--for", "30s").rc == 0)
    c.kill_site(0)
    c.wrappers.clear()
    c.start()
    within(60, lambda: any("locked_until" not in s for s in c.ask(0, "snapshots") or []))
    end = c.must(0, "snapshots")[0].get("locked_until")
    verdict(not end, f"a lock of 30 s lasts until {end}" if end else "the lock has ended")

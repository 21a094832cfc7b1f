"""A bucket has two keepers. One is cut off and confirms a write, while the rule is changed at the other to leave it out.

The operator waits until MISSING is empty, as docs/placement.md says. In the control, there is no cut.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from buckets import Buckets  # noqa: E402
from case import CONTROL, cluster, until, verdict, within  # noqa: E402
from helpers import show  # noqa: E402

with cluster(sites=2, trash="7d") as c:
    b = Buckets(c)
    until("the rule is set", lambda: c.call(0, "placement", "set", "db", "--host", "db", "--sites", "s0,s1", "--kit", c.kit).rc == 0)
    until("the bucket is made", lambda: b.ask(0, "PUT", "/repo")[0] in (200, 409))
    b.put(0, "/repo/first", b"1")
    until("s1 has the bucket", lambda: b.has(1, "/repo/first", b"1"))
    time.sleep(3)
    if not CONTROL:
        c.isolate(0)
    b.put(0, "/repo/last", b"2")
    c.must(1, "placement", "set", "db", "--host", "db", "--sites", "s1", "--kit", c.kit)
    time.sleep(5)
    empty = within(20, lambda: not any(rule["missing"] for rule in c.must(1, "placement", "list")))
    show(c, 1, "placement", "list")
    status = b.ask(1, "GET", "/repo/last")[0]
    verdict(not empty or status != 404, f"MISSING is empty: {empty}; a GET of the former keeper's last object gets {status}")

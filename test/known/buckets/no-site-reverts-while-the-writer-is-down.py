"""A bucket is spoilt at s0, which is shut down while it still sends a large object. The operator reverts at the site that is left.

In the control the object has crossed.
"""

import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from buckets import Buckets  # noqa: E402
from case import CONTROL, cluster, until, verdict  # noqa: E402
from helpers import MB, show  # noqa: E402

with cluster(sites=2, trash="168h") as c:
    b = Buckets(c)
    b.put(0, "/files")
    b.put(0, "/files/index", b"good")
    point = b.points(0, "files", "--make")[-1]["id"]
    b.put(0, "/files/index", b"spoilt")
    until("s1 has the point and the damage", lambda: b.has(1, "/files/index", b"spoilt") and point in str(b.points(1, "files")))
    c.mesh.set_link(0, 1, mbit=1000 if CONTROL else 4, rtt_ms=50)
    b.put(0, "/files/large", os.urandom(20 * MB))
    time.sleep(8)
    c.kill_site(0)
    time.sleep(20)
    reply = show(c, 1, "bucket", "revert", point)
    verdict(b.has(1, "/files/index", b"good"), f"the revert exited {reply.rc}, and s1 shows {b.ask(1, 'GET', '/files/index')}")

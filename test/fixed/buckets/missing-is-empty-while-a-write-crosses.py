"""A bucket loses one of its two keepers while that one's last object crosses a slow link. The other keeper takes one small write.

The control leaves that write out.
"""

import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from buckets import Buckets  # noqa: E402
from case import CONTROL, cluster, until, verdict  # noqa: E402

with cluster(sites=2, trash="7d") as c:
    b = Buckets(c)
    until("the rule is set", lambda: c.call(0, "placement", "set", "db", "--host", "db", "--sites", "s0,s1", "--kit", c.kit).rc == 0)
    until("the bucket is made", lambda: b.ask(0, "PUT", "/repo")[0] in (200, 409))
    b.put(0, "/repo/first", b"1")
    until("s1 has the bucket", lambda: b.has(1, "/repo/first", b"1"))
    time.sleep(3)
    c.mesh.set_link(0, 1, mbit=8, rtt_ms=40)
    b.put(0, "/repo/base", os.urandom(20 << 20))
    time.sleep(3)
    c.must(0, "placement", "set", "db", "--host", "db", "--sites", "s1", "--kit", c.kit)
    until("both sites know the rule", lambda: all(c.must(site, "placement", "list")[0]["keepers"] == ["s1"] for site in c.sites))
    if not CONTROL:
        b.put(1, "/repo/log", b"2")
    time.sleep(3)
    until("MISSING is empty", lambda: not c.must(1, "placement", "list")[0]["missing"], 200)
    # A site switches to a seal a moment after it lists that, and the transfer has seconds to go.
    time.sleep(2)
    status = b.ask(1, "HEAD", "/repo/base")[0]
    verdict(status == 200, f"once MISSING is empty, the former keeper's last object gets {status}")

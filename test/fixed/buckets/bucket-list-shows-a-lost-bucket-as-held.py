"""A bucket's only keeper loses all its disks, and is rebuilt. In the control it is only restarted.
"""

import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from buckets import Buckets  # noqa: E402
from case import CONTROL, cluster, until, verdict, within  # noqa: E402
from helpers import show  # noqa: E402

with cluster(sites=2) as c:
    until("the rule is set", lambda: c.call(0, "placement", "set", "local", "--host", "db", "--sites", "s0", "--copies", "1", "--kit", c.kit).rc == 0)
    buckets = Buckets(c)
    buckets.put(0, "/repo")
    buckets.put(0, "/repo/key", b"x" * 1000)
    until("s1 has heard of the object", lambda: [b for b in c.must(1, "bucket", "list") if b["objects"]])
    c.kill_site(0, wipe=not CONTROL)
    c.start_site(0)
    c.wait_healthy(0)

    def served() -> bool:
        return buckets.has(0, "/repo/key", b"x" * 1000)

    def claimed() -> bool:
        reply = c.call(1, "bucket", "list", as_json=False)
        return "(at s0)" in reply.out and "lost" not in reply.out + reply.err

    right = within(20, lambda: served() or not claimed())
    show(c, 1, "bucket", "list")
    verdict(right, f"s0 {'serves' if served() else 'lacks'} the bucket, and the list {'has' if claimed() else 'does not have'} it at s0")

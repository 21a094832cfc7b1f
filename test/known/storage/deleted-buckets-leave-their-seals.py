"""A client makes empty buckets with new names, and deletes each. CONTROL: all have one name."""
import sys; sys.dont_write_bytecode = True
from disks import *
from s3 import Buckets

with cluster(sites=1) as c:
    s3 = Buckets(c)
    for i in range(5):
        name = f"/scratch-{0 if CONTROL else i}"
        assert (s3.ask(0, "PUT", name), s3.ask(0, "DELETE", name)) == (200, 204)

    def left() -> int:
        c.call(0, "gc")
        return int(c.must(0, "status")["buckets"]["listed_snapshots"])

    verdict(within(20, lambda: left() <= 1), f"five buckets were deleted, and {left()} of their seals stay")

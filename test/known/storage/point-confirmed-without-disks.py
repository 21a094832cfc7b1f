"""A site restarts without the disks that hold a bucket's object, and is asked for a restore point. CONTROL: the disks stay."""
import sys; sys.dont_write_bytecode = True
import random
from disks import *
from s3 import Buckets

with cluster(sites=1, start=False) as c:
    disks = [c.work / f"disk{node}" for node in c.nodes]
    for node in c.nodes:
        c.options[0, node] += ["--disk", disks[node]]
    c.start()
    s3, body = Buckets(c), c.work / "object"
    body.write_bytes(random.randbytes(4 * MB))
    assert (s3.ask(0, "PUT", "/repo"), s3.ask(0, "PUT", "/repo/object", body)) == (200, 200)
    points = ("bucket", "points", "repo", "--host", "db")
    c.must(0, *points, "--make")  # This seals the bucket, so that the next point needs no new seal.
    c.kill_site(0)
    if not CONTROL:
        for disk in disks:
            disk.rename(disk.with_suffix(".absent"))
    c.start_site(0)
    until("the site answers", lambda: c.ask(0, *points))
    if CONTROL:
        c.wait_healthy(0)
    before = len(c.must(0, *points))
    confirmed = within(60, lambda: len(c.ask(0, *points, "--make") or c.ask(0, *points) or []) > before)
    status = s3.ask(0, "GET", "/repo/object")
    verdict(confirmed == (status == 200),
            f"a new restore point is {'listed' if confirmed else 'refused'}, and a read of the object gets the status {status}")

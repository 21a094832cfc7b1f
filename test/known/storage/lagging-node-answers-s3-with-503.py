"""A follower lags, because writes to its data folder hang. It is asked for an object, which the other two nodes can serve.

In the control, its writes do not hang.
"""
import sys; sys.dont_write_bytecode = True
import time

from disks import *
from s3 import Buckets

with cluster(sites=1, start=False) as c:
    for node in c.nodes:
        mount_ext4(c, c.data(0, node))
    c.start()
    buckets = Buckets(c)
    until("the bucket is made", lambda: buckets.ask(0, "PUT", "/repo") == 200)
    leader = int(c.must(0, "status")["leader"].removeprefix("s0-")) - 1
    follower = (leader + 1) % len(c.nodes)
    with frozen([] if CONTROL else [c.data(0, follower)]):
        until("the site takes a write", lambda: buckets.ask(0, "PUT", "/repo/key", node=leader) == 200)
        until("the site serves it", lambda: buckets.ask(0, "GET", "/repo/key", node=leader) == 200)
        began = time.monotonic()
        status = buckets.ask(0, "GET", "/repo/key", node=follower)
        verdict(status == 200, f"the follower answers {status} after {time.monotonic() - began:.0f} s")

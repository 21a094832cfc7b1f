"""A site that is cut off is killed just after a write to a bucket. `--from` on its disks should show that object.

In the control, a restore point is made first.
"""
import sys; sys.dont_write_bytecode = True
from pathlib import Path

from disks import *
from s3 import Buckets


def shown(c: Cluster, disks: list[Path], key: str) -> bool:
    folders = ["--kit", c.kit, *(word for disk in disks for word in ("--from", disk))]
    return any(key in c.must(0, "ls", snapshot["id"], *folders, site=None, as_json=False).split()
               for snapshot in c.must(0, "snapshots", *folders, site=None))


with cluster(sites=2, start=False) as c:
    disks = give_disks(c)
    c.start()
    buckets = Buckets(c)
    assert buckets.ask(0, "PUT", "/repo") == 200
    c.isolate(0)
    for turn in range(1 if CONTROL else 5):  # A seal may come just before the kill.
        for i in range(20):
            key = f"/{turn}-{i}"
            until("the site takes a write", lambda: buckets.ask(0, "PUT", "/repo" + key) == 200)
        if CONTROL:
            c.must(0, "bucket", "points", "repo", "--host", "db", "--make")
        c.kill_site(0)
        if not shown(c, disks, key):
            verdict(False, "no snapshot on the disks has the last object that the site confirmed")
        c.start_site(0)
        until("the site has a leader", lambda: c.status(0).get("leader"))
    verdict(True, "the disks show the last object")

"""A bucket has a third of each disk, and other files take the rest. Does deleting its objects free their space, by the manual's steps?
CONTROL: the other files leave 50 MiB, and the bucket fills that."""
import sys; sys.dont_write_bytecode = True
import os
import subprocess
import time
from disks import *
from buckets import Buckets

MIB = 1 << 20

with cluster(sites=1, trash="168h", start=False) as c:
    give_real_disks(c, 200)
    c.start()
    b = Buckets(c)
    b.put(0, "/files")
    for i in range(15):
        b.put(0, f"/files/k{i}", os.urandom(4 * MIB))
    time.sleep(5)
    c.call(0, "gc", timeout=30)
    for node in c.nodes:
        other = disk(c, node).with_name("other")
        subprocess.run(["dd", "if=/dev/zero", f"of={other}", "bs=1M", "count=200", "conv=fsync"], capture_output=True, check=False)
        if CONTROL:
            os.truncate(other, other.stat().st_size - 50 * MIB)

    def put() -> int:
        return b.ask(0, "PUT", "/files/more", os.urandom(4 * MIB))[0]

    time.sleep(3)
    until("the site is full", lambda: put() == 403, 60)
    for key in b.keys(0, "files") or []:
        b.must(0, "DELETE", f"/files/{key}")
    for _ in range(4):
        made = show(c, 0, "bucket", "points", "files", "--host", "db", "--make", timeout=30)
        time.sleep(3)
        for point in b.points(0, "files"):
            show(c, 0, "forget", point["id"])
        show(c, 0, "trash", "empty", "--all", "--host", "db", "--kit", c.kit)
        show(c, 0, "gc", timeout=30)
        if within(8, lambda: put() == 200):
            verdict(True, "the site has freed the deleted objects, and takes writes again")
    verdict(False, f"the bucket is empty, `bucket points --make` exits {made.rc}, the nodes use {brief(c)['used']} MB, and a PUT gets {put()}")

"""A bucket has a third of each disk of s0, and other files take the rest. Its objects are deleted at s1, where its host has gone.
Does s0 free them, by the manual's steps? CONTROL: the other files leave 30 MiB, and the bucket fills that."""
import sys; sys.dont_write_bytecode = True
import os
import subprocess
import time
from disks import *
from buckets import Buckets

MIB = 1 << 20

with cluster(sites=2, trash="168h", start=False) as c:
    give_real_disks(c, 100)
    c.start()
    b = Buckets(c)
    b.put(0, "/files")
    for i in range(8):
        b.put(0, f"/files/k{i}", os.urandom(4 * MIB))
    until("s1 has the objects", lambda: len(b.keys(1, "files") or []) == 8)
    time.sleep(5)
    c.call(0, "gc", timeout=30)
    for node in c.nodes:
        other = disk(c, node).with_name("other")
        subprocess.run(["dd", "if=/dev/zero", f"of={other}", "bs=1M", "count=100", "conv=fsync"], capture_output=True, check=False)
        if CONTROL:
            os.truncate(other, other.stat().st_size - 30 * MIB)

    def put() -> int:
        return b.ask(0, "PUT", "/files/more", os.urandom(4 * MIB))[0]

    time.sleep(3)
    until("the site is full", lambda: put() == 403, 60)
    time.sleep(5)
    for key in b.keys(1, "files") or []:
        b.must(1, "DELETE", f"/files/{key}")
    for _ in range(4):
        time.sleep(5)
        for site in c.sites:
            show(c, site, "bucket", "points", "files", "--host", "db", "--make", timeout=30)
        time.sleep(3)
        for site in c.sites:
            for point in b.points(site, "files"):
                show(c, site, "forget", point["id"])
        time.sleep(2)
        for site in c.sites:
            show(c, site, "trash", "empty", "--all", "--host", "db", "--kit", c.kit)
        time.sleep(2)
        show(c, 0, "gc", timeout=30)
        if within(4, lambda: put() == 200):
            verdict(True, "s0 has freed the deleted objects, and takes writes again")
    verdict(False, f"s1 lists {b.keys(1, 'files')} and s0 {b.keys(0, 'files')}; its nodes use {brief(c)['used']} MB, and a PUT gets {put()}")

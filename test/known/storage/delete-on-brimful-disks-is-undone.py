"""Another program has filled all of a site's disks. It confirms an S3 delete, and then comes back from those disks.

In the control, the disks have room.
"""
import sys; sys.dont_write_bytecode = True
import subprocess

from disks import *
from s3 import Buckets

with cluster(sites=1, start=False) as c:
    disks = give_disks(c)
    for disk in disks:
        disk.mkdir()
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=200M", "none", disk])
        c.undo.callback(subprocess.check_call, ["umount", disk])
    c.start()
    buckets = Buckets(c)
    assert buckets.ask(0, "PUT", "/repo") == 200
    keys = [f"/repo/{i}{'x' * 1000}" for i in range(60)]  # The first deletes use up the room that the catalog's copies have set aside.
    for key in keys:
        until("the site takes a write", lambda: buckets.ask(0, "PUT", key) == 200)
    for disk in [] if CONTROL else disks:
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=1M"], capture_output=True)
    deleted = [key for key in keys if buckets.ask(0, "DELETE", key) == 204]
    c.kill_site(0, wipe=True)
    for disk in disks:
        (disk / "filler").unlink(missing_ok=True)
    # A full disk may have cut a write to the catalog's copy short. The site then says that changes may be lost, and is not healthy.
    c.start_site(0)
    until("the site has formed", lambda: c.status(0).get("leader"))
    until("the bucket is back", lambda: buckets.ask(0, "HEAD", "/repo") == 200)
    until("the site answers", lambda: all(buckets.ask(0, "HEAD", key) in (200, 404) for key in deleted[-1:]))
    back = sum(buckets.ask(0, "HEAD", key) == 200 for key in deleted)
    if not back:
        c.wait_healthy(0)
    verdict(not back, f"{back} of {len(deleted)} deleted objects are back")

"""A site is rebuilt while a third is down. It has all of a bucket back and takes backups, so it must serve S3 too.
CONTROL: the third site stays up."""
import sys; sys.dont_write_bytecode = True
from disks import *
from s3 import Buckets

with cluster(sites=3) as c:
    b = Buckets(c)
    until("the bucket is made", lambda: b.ask(0, "PUT", "/logs") in (200, 409))
    until("the object is saved", lambda: b.ask(0, "PUT", "/logs/one") == 200)
    until("all sites have the object", lambda: all(b.ask(site, "GET", "/logs/one") == 200 for site in c.sites))
    if not CONTROL:
        c.kill_site(2)
    c.kill_site(1, wipe=True)
    c.start_site(1)
    until("s1 has the bucket back", lambda: "logs" in c.call(1, "bucket", "list").out)
    c.backup(1, random_tree(c.work / "tree", files=1, size=100), "web")
    served = within(180 if CONTROL else 45, lambda: b.ask(1, "GET", "/logs/one") == 200)
    answers = [b.ask(1, "GET", "/logs/one"), b.ask(1, "PUT", "/logs/two"), b.ask(1, "PUT", "/fresh")]
    verdict(served, f"at the rebuilt site a read, a write and a new bucket get {answers}")

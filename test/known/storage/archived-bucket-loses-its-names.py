"""A bucket's restore point is exported, and the archive is restored with the kit alone. CONTROL: the same files are a backup."""
import sys; sys.dont_write_bytecode = True
import os

from disks import *
from s3 import Buckets

with cluster(sites=1) as c:
    objects = {"backup.info": os.urandom(500), "archive/db/0001": os.urandom(200_000), "archive/db/0002": os.urandom(200_000)}
    source, archive, target = c.work / "files", c.work / "archive", c.work / "restored"
    for key, body in objects.items():
        (source / key).parent.mkdir(parents=True, exist_ok=True)
        (source / key).write_bytes(body)
    if CONTROL:
        point = c.backup(0, source, "db")
    else:
        s3, points = Buckets(c), ("bucket", "points", "repo", "--host", "db")
        assert s3.ask(0, "PUT", "/repo") == 200
        for key in objects:
            assert s3.ask(0, "PUT", f"/repo/{key}", source / key) == 200
        c.must(0, *points, "--make")
        point = next(p["id"] for p in c.must(0, *points) if p["objects"] == len(objects))
    c.must(0, "export", point, "--to", archive)
    c.kill_site(0, wipe=True)
    c.must(0, "restore", point, "--target", target, "--kit", c.kit, "--from", archive, site=None)
    files = [f for f in target.rglob("*") if f.is_file()]
    back = sum(any(str(f).endswith("/" + key) and f.read_bytes() == body for f in files) for key, body in objects.items())
    verdict(back == len(objects), f"the restore exits 0, and {back} of {len(objects)} objects have their names")

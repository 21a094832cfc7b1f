"""Uploads leave a site no room at all. A program then writes the small lock that it needs to prune. CONTROL: the site has room."""
import sys; sys.dont_write_bytecode = True
import os

from disks import *
from s3 import Buckets

with cluster(sites=1, start=False) as c:
    for config in (c.kit / "nodes").glob("*/node.toml"):
        config.write_text('capacity = "15MB"\n' + config.read_text())
    c.start()
    s3, body, count = Buckets(c), c.work / "body", 0
    assert s3.ask(0, "PUT", "/repo") == 200

    def put(size: int) -> int:
        global count
        count += 1
        body.write_bytes(os.urandom(size))
        return s3.ask(0, "PUT", f"/repo/{count}", body)

    for _ in range(5):  # The site may free a little room by chance just before a lock.
        for size in [] if CONTROL else [1 << 20, 1 << 17, 1 << 14, 1 << 11, 200]:
            while put(size) == 200:
                pass
        if (status := put(200)) != 200:
            break
    verdict(status == 200, f"a lock of 200 bytes gets {status}")

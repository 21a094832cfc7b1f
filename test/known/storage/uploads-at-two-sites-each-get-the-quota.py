"""Two uploads of 4 MB that end together at two sites, which are in contact, both pass a quota of 5 MB.

In the control, the second begins when its site has heard of the first.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, until, verdict  # noqa: E402
from s3 import Buckets  # noqa: E402

with cluster(sites=2) as c:
    buckets = Buckets(c)
    until("the bucket is made", lambda: buckets.ask(0, "PUT", "/dumps") == 200)
    until("s1 has the bucket", lambda: buckets.ask(1, "HEAD", "/dumps") == 200)
    c.mesh.set_link(0, 1, 200, 1000)

    def upload(site: int) -> int:
        time.sleep(15 * site if CONTROL else 0)
        body = c.work / os.urandom(4).hex()
        body.write_bytes(os.urandom(4_000_000))
        return buckets.ask(site, "PUT", f"/dumps/{body.name}", body)

    for taken in range(0, 4 if CONTROL else 12, 4):  # A busy machine may keep a pair apart.
        quota = (taken + 5) * 1_000_000
        c.must(0, "quota", "set", "db", "--host", "db", "--nightly", f"{quota}B")
        until("s1 has the quota", lambda: str(quota) in c.call(1, "quota", "list").out)
        with ThreadPoolExecutor() as pool:
            answers = list(pool.map(upload, c.sites))
        if answers.count(200) != 1:
            break
    assert 200 in answers, answers
    verdict(answers.count(200) == 1, f"with 5 MB of the quota left, 4 MB at each site are answered with {answers}")

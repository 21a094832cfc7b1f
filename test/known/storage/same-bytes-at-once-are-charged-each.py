"""Under a quota of 40 MB, six copies of 10 MB are uploaded at once, and then 10 MB of other bytes.

In the control, the copies go one after the other.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, until, verdict  # noqa: E402
from s3 import Buckets  # noqa: E402

with cluster(sites=1) as c:
    buckets = Buckets(c)
    until("the bucket is made", lambda: buckets.ask(0, "PUT", "/files") in (200, 409))
    body = c.work / "body"

    def upload(number: int) -> int:
        return buckets.ask(0, "PUT", f"/files/copy{number}", body, node=number % 3)

    for taken in range(0, 20 if CONTROL else 600, 20):  # A busy machine may keep the copies apart.
        c.must(0, "quota", "set", "db", "--host", "db", "--nightly", f"{(taken + 40) * 1_000_000}B")
        answers: list[int] = []
        for copies in 6, 1:
            body.write_bytes(os.urandom(10_000_000))
            with ThreadPoolExecutor(1 if CONTROL else copies) as pool:
                answers += pool.map(upload, range(copies))
        if 403 in answers:
            break
    assert 403 in answers or set(answers) == {200}, answers
    verdict(403 not in answers, f"with 40 MB of the quota left, 20 MB of distinct bytes are answered with {answers}")

"""A client reads an object without a pause, but at only 5 kB a second, for 100 s. It then reads the rest at once.

In the control, it reads at 200 kB a second.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from buckets import Buckets  # noqa: E402
from case import CONTROL, cluster, until, verdict  # noqa: E402
from helpers import MB  # noqa: E402

with cluster(sites=1) as c:
    b, body = Buckets(c), os.urandom(30 * MB)
    until("the bucket is made", lambda: b.ask(0, "PUT", "/files")[0] in (200, 409))
    b.put(0, "/files/dump", body)
    get = c.mesh.spawn(0, ["curl", "-q", "--silent", "--show-error", "--noproxy", "*", "--cacert", b.ca, "--aws-sigv4", "aws:amz:us-east-1:s3",
                           "--user", f"{b.key['access_key']}:{b.key['secret_key']}", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                           f"https://{c.address(0, 0)}/files/dump"], stdout=subprocess.PIPE)
    assert get.stdout
    got = b""
    for _ in range(100):
        got += os.read(get.stdout.fileno(), 5000)
        time.sleep(1)
        for _ in range(39 if CONTROL else 0):
            got += os.read(get.stdout.fileno(), 5000)
    while more := os.read(get.stdout.fileno(), MB):
        got += more
    assert body.startswith(got) and got, got[:200]
    verdict(got == body, f"curl exits {get.wait()} with {len(got)} of {len(body)} bytes")

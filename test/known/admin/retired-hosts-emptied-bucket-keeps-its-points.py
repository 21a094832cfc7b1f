"""A host is retired with the kit, and its object is then deleted with a new bucket key. No restore point may outlast the retirement.

In the control the host is retired again after that.
"""

import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from buckets import Buckets  # noqa: E402
from case import CONTROL, cluster, until, verdict, within  # noqa: E402

POINTS = ["bucket", "points", "repo", "--host", "db"]

with cluster(sites=1, trash="1h") as c:
    retire = ["host", "retire", "db", "--keep", "2s", "--kit", c.kit]
    old = Buckets(c)
    until("the bucket is made", lambda: old.request(0, "PUT", "/repo")[0] == 200)
    until("the object is stored", lambda: old.request(0, "PUT", "/repo/payroll", b"to be erased")[0] == 200)
    c.must(0, *POINTS, "--make")
    until("the host is retired", lambda: c.call(0, *retire).rc == 0)

    new = Buckets(c)
    until("the object is deleted", lambda: new.request(0, "DELETE", "/repo/payroll")[0] == 204)
    c.must(0, *POINTS, "--make")
    c.must(0, *(retire if CONTROL else ["credential", "revoke", "bucket-key", "db"]))

    def erased() -> bool:
        c.must(0, "policy", "apply")
        return not any(point["objects"] + point["removed"] for point in c.must(0, *POINTS))

    gone = within(20, erased)
    verdict(gone, f"after the retirement {'no' if gone else 'a'} restore point has the deleted object")

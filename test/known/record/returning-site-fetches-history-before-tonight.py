"""A site returns from a cut in which 100 hosts made 10,000 backups. How many superseded ones does it fetch before the newest?

In the control, a cap holds back all data until the site has the records.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, until, verdict  # noqa: E402

HOSTS, NIGHTS = 100, 100
OLD = HOSTS * (NIGHTS - 1)
FOUR_CORES = ",".join(map(str, sorted(os.sched_getaffinity(0))[-4:]))
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-8:])  # The backups would otherwise load the whole machine.

with cluster(sites=2, start=False) as c, ThreadPoolExecutor(12) as pool:
    for node in c.nodes:  # With processors to spare, so few records are read too soon to show the bug.
        c.wrappers[1, node] = ["taskset", "-c", FOUR_CORES]
    c.start()

    def back_up(host: int) -> str:
        folder = c.work / "hosts" / f"h{host}"
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "data").write_bytes(os.urandom(20_000))
        return c.backup(0, folder, folder.name, "--no-cache")

    def count(*kinds: str) -> int:
        snapshots = c.status(1).get("snapshots") or {}
        return sum(snapshots.get(kind, 0) for kind in kinds)

    c.wait_listed(list(pool.map(back_up, range(HOSTS))))
    c.isolate(1)
    list(pool.map(back_up, [*range(HOSTS)] * NIGHTS))
    tonight = back_up(0)
    c.mesh.set_link(0, 1, 200, 80)
    if CONTROL:
        c.must(1, "limit", "set", "s1", "500Kbit")
    c.isolate(1, cut=False)
    until("the first records arrive", lambda: count("pending"))
    began = time.monotonic()
    if CONTROL:
        until("s1 has the records", lambda: count("listed", "pending") > HOSTS * (NIGHTS + 1))
        c.must(1, "limit", "remove", "s1")
    until("s1 lists tonight's snapshot, or too many old ones",
          lambda: c.call(1, "ls", tonight).rc == 0 or count("listed") - 2 * HOSTS >= OLD / 4, 300)
    old = max(count("listed") - 2 * HOSTS, 0)
    verdict(old < OLD / 4, f"after {time.monotonic() - began:.0f} s, s1 had put {old} of {OLD} superseded snapshots before tonight's")

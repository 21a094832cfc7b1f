import os
import re
import signal
import time
from typing import Any
import sys, pathlib; sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from buckets import Buckets
from case import *
from helpers import *

# s2 is down while a database archives its log at s0, which makes a seal a second. After 500 seals, s0 seals every five minutes.
# `points --make` only saves the nine minutes that those take: with SLOW=1 the script just writes.
# The operator then follows "Wipe or copy a site" in docs/runbook.md. In the control the log is short.
with cluster(sites=3, trash="168h") as c:
    b = Buckets(c)
    b.put(0, "/wal")
    b.put(0, "/wal/base", b"base")
    until("all sites have the bucket", lambda: all(b.has(s, "/wal/base", b"base") for s in c.sites))
    c.kill_site(2)
    count = 0

    def archive(n: int, fast: bool = False) -> None:
        global count
        for count in range(count + 1, count + n + 1):
            b.put(0, f"/wal/log{count:05}", os.urandom(100))
            b.points(0, "wal", "--make") if fast else time.sleep(0.3)

    while len(c.must(0, "snapshots", "--host", "db", "--dataset", "wal+seals")) <= (20 if CONTROL else 500):
        archive(20, fast=not os.environ.get("SLOW"))
    archive(20)
    confirmed = set(until("the logs are listed", lambda: b.keys(0, "wal")))

    def cleared() -> Any:
        return re.search(r"^s0 +yes .* 0 snapshots$", c.call(1, "status", as_json=False).out, re.M)

    time.sleep(60)
    until("status at s1 shows s0 in contact, with nothing only there", cleared, 330)
    show(c, 1, "status")
    for node in c.nodes:  # All at once, since a node that took over the lead would seal.
        c.running[0, node].terminate()
    c.kill_site(0, wipe=True, sig=signal.SIGCONT)  # This only waits for them.
    c.start_site(0)
    c.start_site(2)
    c.wait_healthy(0, 240)
    lost = confirmed - {key for site in c.sites for key in b.keys(site, "wal") or []}
    verdict(not lost, f"the runbook's check cleared s0 for the wipe; {len(lost)} of {len(confirmed)} confirmed objects are now at no site, "
                      f"and `site lost` lists {len(c.must(1, 'site', 'lost'))}")

import os
import time
import sys; sys.dont_write_bytecode = True
from common import *
from buckets import Buckets

# s1 is cut off, and is retired. A program there goes on writing to its bucket until the link is back and s1 refuses it.
# The runbook says: "Stop it once status at another site calls it retired but running, and site lost is empty".
# In the control the program stops a few seconds before the link is back.
with cluster(sites=2) as c:
    b = Buckets(c)
    b.put(1, "/repo")
    b.put(1, "/repo/base", b"base")
    until("s0 has the bucket", lambda: b.has(0, "/repo/base", b"base"))
    c.isolate(1)
    until("s1 is retired", lambda: c.call(0, "site", "retire", "s1").rc == 0)
    confirmed = []
    for i in range(20 if CONTROL else 900):
        if i == 20:
            c.isolate(1, cut=False)
        if b.ask(1, "PUT", f"/repo/log{i}", os.urandom(1000))[0] != 200:
            break
        confirmed.append(f"log{i}")
        time.sleep(0.03)
    if CONTROL:
        time.sleep(5)
    c.isolate(1, cut=False)
    until("s0 hears s1", lambda: any("retired" in w for w in c.status(0).get("warnings") or []))
    assert len(confirmed) >= 20 and set(confirmed) <= set(b.keys(1, "repo") or [])

    def lacking() -> set[str]:
        return set(confirmed) - set(b.keys(0, "repo") or [])

    if within(45, lambda: not lacking()):
        verdict(True, "the retired site has handed over every object")
    lost = c.must(0, "site", "lost")
    verdict(bool(lost), f"after 45 s, {len(lacking())} of {len(confirmed)} confirmed objects are only at the retired site, and `site lost` lists {len(lost)}")

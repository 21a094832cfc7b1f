"""A database archives 40 logs while its site is cut off. The link heals, and the site is destroyed once 30 of them have crossed.

CONTROL: there is no cut, so the other site is never far behind. The site is destroyed once as much has crossed.
"""
import random
import time
import sys, pathlib; sys.dont_write_bytecode = True
import re
from typing import Any
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from buckets import Buckets
from case import *

MiB, LOGS, CROSSED = 1 << 20, 40, 30

with cluster(sites=2, trash="24h") as c:
    c.mesh.set_link(0, 1, mbit=10, rtt_ms=80)
    b = Buckets(c)

    def log(n: int) -> bytes:
        return random.Random(n).randbytes(MiB)

    def stored() -> Any:
        return min(node["used_bytes"] for node in c.must(1, "status")["nodes"]) / MiB  # Each of three nodes has a whole copy.

    def sent() -> Any:
        return c.mesh.stats()["0>1"]["bytes"] / MiB / 1.07  # less the packets' headers

    def shown(site: int) -> list[str]:
        return re.findall(r"<Key>(\d+)</Key>", b.request(site, "GET", "/wal")[1].decode())

    b.must(0, "PUT", "/wal")
    b.must(0, "PUT", "/wal/begun", b"yes")
    until("s1 shows the bucket", lambda: b.request(1, "GET", "/wal/begun")[0] == 200)
    if not CONTROL:
        c.isolate(0)
        until("s0 is out of contact", lambda: not any(peer["in_contact"] for peer in c.status(0)["peers"]))
    for n in range(LOGS):
        if sent() < CROSSED:
            b.must(0, "PUT", f"/wal/{n:04}", log(n))
            time.sleep(1.3)
    c.isolate(0, cut=False)
    until("most of the logs have crossed", lambda: sent() >= CROSSED)
    c.kill_site(0, wipe=True)
    until("s1 has stored them", lambda: stored() >= CROSSED - 8)
    held = stored()
    if held >= LOGS:
        raise RuntimeError("all the logs had crossed")
    c.mesh.set_link(0, 1)
    c.start_site(0)  # It is rebuilt, so s1 learns that the rest will never come.
    within(30, lambda: len(shown(1)) >= CROSSED // 2)
    good = [key for key in shown(1) if b.request(1, "GET", f"/wal/{key}")[1] == log(int(key))]
    print(c.call(1, "site", "lost", as_json=False).out[:600], c.call(1, "bucket", "list", as_json=False).out, sep="\n")
    verdict(len(good) >= CROSSED // 2, f"s1 had stored {held:.0f} MiB of logs of 1 MiB when s0 was destroyed, and {len(good)} logs can be read there")

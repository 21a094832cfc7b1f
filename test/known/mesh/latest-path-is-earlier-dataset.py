#!/usr/bin/env python3
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, verdict  # noqa: E402

with cluster(sites=2) as c:
    home = c.work / "home"
    home.mkdir()

    def save(site, dataset, text, *more):
        (home / "ledger").write_text(text)
        return c.backup(site, home, "web", "--dataset", dataset, *more)

    save(0, "weekly", "last week", "--wait-for", "all")
    if not CONTROL:
        c.mesh.partition(0, 1)
    for day in ("Thursday", "Friday", "Saturday"):
        daily = save(0, "daily", day)
    if CONTROL:
        c.wait_listed([daily])
    weekly = save(1, "weekly", "Sunday")
    c.mesh.heal(0, 1)
    c.wait_listed([daily, weekly])
    got = c.call(0, "dump", "latest", home / "ledger", "--host", "web", site=None, as_json=False)
    verdict(got.rc != 0 or got.out == "Sunday", f"the last backup was on Sunday, and latest gives {got.out!r}: {got.err.strip()}")

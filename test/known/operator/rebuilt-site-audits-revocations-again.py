#!/usr/bin/env python3
"""A site starts empty and cut off, after three hosts were revoked. Control: it keeps its disks."""

from ops import CONTROL, cluster, time, until, verdict

HOSTS = 3

with cluster(sites=2) as c:
    for host in range(HOSTS):
        c.must(1, "host", "add", f"web-{host}", "--out", c.work / f"web-{host}.profile")
        c.must(1, "credential", "revoke", "host", f"web-{host}")
    noted = [c.config(0, node).parent / "revoked.txt" for node in c.nodes]
    until("s0 has heard of it", lambda: all(file.exists() and len(file.read_text().splitlines()) >= HOSTS for file in noted))

    c.kill_site(0, wipe=not CONTROL)
    c.must(0, "kit", "rebuild-site", "s0", "--kit", c.kit, site=None)
    c.isolate(0)
    c.start_site(0)
    until("s0 has a leader", lambda: c.status(0).get("leader"))
    time.sleep(8)
    c.isolate(0, False)
    c.wait_healthy(0)
    time.sleep(3)

    entries = [line for line in c.call(1, "audit", as_json=False).out.splitlines() if "access/revoke" in line]
    by_node = [line for line in entries if " node s0-" in line]
    verdict(len(entries) == HOSTS, f"{HOSTS} revocations were made, and the audit log has {len(entries)}, {len(by_node)} of them by a node of s0")

import sys; sys.dont_write_bytecode = True
from core import *
from itertools import combinations

# Four sites catch up with each other over links of 150 kbit/s, none of which fails. It takes bad luck with lost packets,
# so the script watches all six. The control has 2 Mbit/s.
with cluster(sites=4) as c:
    def unreachable():
        return {(site, link["site"]) for site in c.sites
                for link in (c.status(site).get("replication") or {}).get("links", []) if not link["reachable"]}

    pairs = list(combinations(c.sites, 2))
    for a, b in pairs:
        c.mesh.set_link(a, b, mbit=2 if CONTROL else 0.15, rtt_ms=250)
    time.sleep(3)
    until("every link is in reach", lambda: not unreachable())
    for site in c.sites:
        c.backup(site, random_tree(c.work / f"db{site}", 1, 3 * MB), f"db{site}")
    seen, start = set(), time.monotonic()
    within(80, lambda: seen.update(unreachable()) or seen)
    verdict(not seen, f"after {time.monotonic() - start:.0f} s, `status` has called these working links unreachable: {sorted(seen)}")

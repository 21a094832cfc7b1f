import sys; sys.dont_write_bytecode = True
from ops import *

# Two hosts back up 8 MB each at s0, and db has a quota. The snapshots are copied, forgotten and freed. In the control they are kept.
with cluster(sites=2) as c:
    def added():
        return {f"{row['host']} at s{site}": row["added_bytes"] // 1_000_000 for site in c.sites for row in c.must(site, "usage")}

    def counted():
        return list(added().values()) == [8] * 4

    c.must(0, "quota", "set", "databases", "--host", "db", "--nightly", "20MiB")
    large = []
    for host in "web", "db":
        c.backup(0, tree(c, host, size=100), host)
        large.append(c.backup(0, tree(c, host, files=8, size=1_000_000), host, "--wait-for", "all"))
    until("both sites count the backups", counted, 20)
    if not CONTROL:
        c.must(0, "forget", *large)
        until("they are freed", lambda: not any(c.listed(site) & set(large) or c.must(site, "trash") for site in c.sites), 60)
    verdict(within(10, counted), f"by usage, these MB were added last night: {added()}")

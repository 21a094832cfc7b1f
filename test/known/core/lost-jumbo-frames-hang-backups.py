import sys; sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from core import *

# The nodes use jumbo frames among themselves, and one follower's calls begin to lose the largest, as in a tunnel. The hosts' traffic is not touched.
# In the control it loses all packets of those calls, whatever their size.
with cluster(sites=1, start=False) as c, ThreadPoolExecutor(8) as pool:
    def backup(host):
        return c.call(0, "backup", random_tree(c.work / host, 4, 500_000), "--host", host, cache=host, timeout=70)

    c.mesh.run(0, ["ip", "link", "set", "lo", "mtu", 9000, "gso_max_segs", 1])
    mark_nodes(c)
    c.start()
    assert all(reply.rc == 0 for reply in pool.map(backup, [f"early{i}" for i in range(8)]))
    follower = (leader(c, 0) + 1) % 3
    # A packet that is dropped on its way out would give its sender an error, so it is dropped on arrival.
    c.mesh.run(0, ["nft", "-f", "-"], input=f"""table inet t {{
        chain o {{ type filter hook output priority 0; meta skgid {5000 + follower} tcp dport 7401-7403 meta mark set 1; }}
        chain i {{ type filter hook input priority 0; meta mark 1 meta length > {0 if CONTROL else 8950} drop; }}
    }}\n""")
    replies = list(pool.map(backup, [f"web{i}" for i in range(8)]))
    stuck = sum(reply.rc != 0 for reply in replies)
    verdict(not stuck, f"{stuck} of 8 backups of 2 MB are not saved after 70 s, and status says {c.status(0).get('problems')}")

"""A locking policy that names 1,500 hosts, and is removed during a cut, locks none of the backups made while it was set.

The control names 150 hosts.
"""

import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, random_tree, verdict  # noqa: E402

with cluster(sites=2) as c:
    tree = random_tree(c.work / "tree", files=3, size=1000)
    hosts = [f"web-{i:04}.fra.example.com" for i in range(150 if CONTROL else 1500)]
    c.isolate(1)
    c.must(0, "policy", "set", "fleet", *(f"--host={host}" for host in hosts), "--keep-daily", "14", "--lock", "30d", "--force")
    snapshot = c.backup(1, tree, hosts[0])
    c.must(0, "policy", "remove", "fleet")
    c.isolate(1, cut=False)
    c.wait_listed([snapshot])
    forget = c.call(0, "forget", snapshot)
    verdict("is locked" in forget.err, f"forget of a backup made while the policy was set exits {forget.rc}")

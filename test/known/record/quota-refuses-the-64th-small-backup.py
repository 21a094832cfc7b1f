from common import *

with cluster(sites=1) as c:
    profile = host_with_quota(c, "db", 100 * MB)
    if not CONTROL:
        big = c.call(0, "backup", random_tree(c.work / "big", 150, MB), "--dataset", "big", profile=profile, cache="db")
        assert "quota" in big.err, big
    refused = {}
    for i in range(1, 101):
        tree = random_tree(c.work / "log", 1, 300_000)
        reply = c.call(0, "backup", tree, profile=profile, cache="db")
        if reply.rc:
            refused[i] = said(reply)
    verdict(not refused, f"of 100 backups of 300 kB under a quota of 100 MB, {len(refused)} were refused: {list(refused.items())[:1]}")

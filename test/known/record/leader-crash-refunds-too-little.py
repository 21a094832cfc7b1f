"""A host sends 12 MB of large files and then 1 MB of small ones, under a quota of 14 MB.

The leader crashes as the first shards reach the disks.
That is a race, so several hosts take their turn. In the control the last megabyte is one file, and the leader crashes all the same.
"""

import sys; sys.dont_write_bytecode = True
from common import *
from concurrent.futures import ThreadPoolExecutor

with cluster(sites=1) as c, ThreadPoolExecutor() as pool:
    def stored():
        with contextlib.suppress(FileNotFoundError):
            return sum(f.stat().st_blocks * 512 for node in c.nodes for f in (c.data(0, node) / "shards").rglob("*"))

    for turn in range(12):
        profile = host_with_quota(c, f"web{turn}", 14 * MB)
        files = c.work / "files"
        random_tree(files / "a", 12, MB)
        random_tree(files / "b", *((1, MB) if CONTROL else (5000, 200)))
        victim, before = leader(c, 0), stored()
        backup = pool.submit(c.call, 0, "backup", files, profile=profile, cache=f"web{turn}")
        while (stored() or 0) < before + MB // 2 and not backup.done():
            time.sleep(0.001)
        c.kill(0, victim)
        reply = backup.result()
        if "past its quota" in reply.err:
            charged = next(u["added_bytes"] for u in c.must(0, "usage") if u["host"] == f"web{turn}")
            verdict(False, f"a host's only backup, of 13 MB, is charged as {charged / MB:.1f} MB under a quota of 14 MB: {said(reply)}")
        assert reply.rc == 0, said(reply)
        c.start_node(0, victim)
        c.wait_healthy(0)
        remove(files)
    verdict(True, "twelve backups of 13 MB under quotas of 14 MB are saved, although the leader crashed under each")

from common import *
from concurrent.futures import ThreadPoolExecutor

# A host sends 12 MB under a quota of 13 MB, and the site's leader crashes as the first shards reach the disks. The uploads
# that were under way are sent again. That is a race, so several hosts take their turn. In the control a follower crashes.
with cluster(sites=1) as c, ThreadPoolExecutor() as pool:
    def stored():
        with contextlib.suppress(FileNotFoundError):
            return sum(f.stat().st_blocks * 512 for node in c.nodes for f in (c.data(0, node) / "shards").rglob("*"))

    for turn in range(12):
        profile = host_with_quota(c, f"web{turn}", 13 * MB)
        files = random_tree(c.work / "files", 12, MB)
        victim, before = (leader(c, 0) + CONTROL) % len(c.nodes), stored()
        backup = pool.submit(c.call, 0, "backup", files, profile=profile, cache=f"web{turn}")
        while (stored() or 0) < before + MB // 2 and not backup.done():
            time.sleep(0.001)
        c.kill(0, victim)
        reply = backup.result()
        if "past its quota" in reply.err:
            verdict(False, f"with one node down, a host's only backup, of 12 MB, under a quota of 13 MB: {said(reply)}")
        assert reply.rc == 0, said(reply)
        c.start_node(0, victim)
        c.wait_healthy(0)
        remove(files)
    verdict(True, "twelve backups of 12 MB under quotas of 13 MB are saved, although a node crashed under each")

from common import *
from concurrent.futures import ThreadPoolExecutor

# While a commit waits three seconds for a paused site's word on the quota, the disks lose what the backup has stored.
# The gate notices, and the host sends it again. In the control the disks lose nothing.
with cluster(sites=2) as c, ThreadPoolExecutor() as pool:
    profile = host_with_quota(c, "web", 5 * MB)
    files = random_tree(c.work / "a", 4, MB)

    def shards():
        return [f for node in c.nodes for f in (c.data(0, node) / "shards").rglob("*") if f.is_file() and f.stat().st_size > MB]

    before = set(shards())
    for node in c.nodes:
        c.pause(1, node)
    backup = pool.submit(c.call, 0, "backup", files, profile=profile, cache="web")
    until("the data is on the disks", lambda: len(set(shards()) - before) >= len(c.nodes))
    time.sleep(1.2)
    assert not backup.done(), "the commit did not wait"
    for file in [] if CONTROL else set(shards()) - before:
        os.truncate(file, 0)
    first = backup.result()
    for node in c.nodes:
        c.pause(1, node, False)
    if first.rc == 0:
        verdict(True, "with a quota of 5 MB, a backup of 4 MB is saved")
    second = c.call(0, "backup", random_tree(c.work / "b", 2, MB), profile=profile, cache="web")
    verdict(False, f"with a quota of 5 MB and nothing saved, 2 MB: exit {second.rc}, after 4 MB: {said(first)}")

"""A mesh's only site loses all of a locked snapshot, and its host's next backup is forgotten. CONTROL: it is not locked."""
import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1) as c:
    lost = c.backup(0, random_tree(c.work / "first", 4, 100_000), "db")
    if not CONTROL:
        c.must(0, "lock", lost, "--for", "7y")
    c.kill_site(0)
    for node in c.nodes:
        for volume in volumes(c.data(0, node) / "shards"):
            volume.write_bytes(bytes(volume.stat().st_size))
    c.start_site(0)
    until("a check has found the snapshot lost", lambda: c.call(0, "check", "--read-data").out and c.ask(0, "site", "lost"))
    c.call(0, "forget", lost)
    c.must(0, "forget", c.backup(0, random_tree(c.work / "second", 4, 2_000_000), "db"))
    freed = within(15, lambda: until("a collection ends", lambda: c.ask(0, "gc"))["freed_bytes"] > 4_000_000)
    verdict(freed, f"the later backup's space is freed: {freed}")

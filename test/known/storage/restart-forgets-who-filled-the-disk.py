"""Another file leaves 49 MB of a disk that is a fifth full of shards, and its node restarts. CONTROL: it does not restart."""
import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1, start=False) as c:
    give_disks(c, 1)
    mount_new(c, disk(c, 0).parent, 600)
    c.start()
    assert try_backup(c, 120, "first").rc == 0
    until("the shards are on the disk", lambda: sum(v.stat().st_size for v in volumes(disk(c, 0))) > 110 * MB)
    room = os.statvfs(disk(c, 0))
    sh("fallocate", "-l", room.f_bavail * room.f_frsize - 49 * MB, disk(c, 0).parent / "other")
    if not CONTROL:
        c.kill(0, 0, sig=signal.SIGTERM)
        c.start_node(0, 0)
        c.wait_healthy(0)
    until("the node has no room", lambda: brief(c)["free"][:1] == [0])
    reply = try_backup(c, 5, "second")
    verdict(reply.rc == 0, f"the backup exits {reply.rc}: {reply.err.strip()[:150]}")

import sys; sys.dont_write_bytecode = True
import threading
from ops import *

# A node without a flash buffer gets a second disk, and its first is removed while small backups keep coming. In the control none come.
with cluster(sites=1) as c:
    c.backup(0, tree(c, "first", files=40, size=1_000_000), "web")
    old = str(c.data(0, 0) / "shards")
    c.must(0, "disk", "add", "s0-1", c.work / "new-disk")
    done = threading.Event()

    def back_up():
        while not done.wait(0.3):
            remove(c.work / "small")
            c.backup(0, tree(c, "small", files=1, size=5000), "db")

    def disk():
        return next((d for d in c.status(0)["nodes"][0]["disks"] if d["path"] == old), {"state": "drained"})

    hosts = threading.Thread(target=back_up)
    if CONTROL:
        done.set()
    hosts.start()
    time.sleep(2)
    c.must(0, "disk", "remove", "s0-1", old)
    drained = within(80, lambda: disk()["state"] == "drained")
    left = disk()
    done.set()
    hosts.join()
    verdict(drained, f"the disk is {left['state']} with {left.get('used_bytes', 0)} bytes; "
                     f"drained within 10 s once the backups have stopped: {within(10, lambda: disk()['state'] == 'drained')}")

"""A mesh's only site stores a dump of over 2 GiB. The host sends the same dump again, and two of the six nodes' shards rot unseen just
before it ends. A third node is lost before the scrub has read them. CONTROL: the dump has 64 MB, so the commit checks it."""
import sys; sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from disks import *

# The dump is never on disk. It makes the file "sent", and ends once there is a file "end".
DUMP = f"""
import pathlib, random, sys, time
folder, rng = pathlib.Path(sys.argv[1]), random.Random(1)
for _ in range({64 if CONTROL else 2200}):
    sys.stdout.buffer.write(rng.randbytes({MB}))
(folder / "sent").touch()
while folder.exists() and not (folder / "end").exists():
    time.sleep(0.05)
"""

with cluster(sites=1, nodes=6) as c, ThreadPoolExecutor() as pool:
    def back_up() -> str:
        return str(c.must(0, "backup", "--host", "db", "--stdin-from-command", "--stdin-filename", "dump", "--",
                          sys.executable, "-c", DUMP, c.work, timeout=400)["id"])

    sent, end = c.work / "sent", c.work / "end"
    end.touch()
    back_up()
    c.wait_healthy(0)
    sent.unlink()
    end.unlink()
    second = pool.submit(back_up)
    until("the dump is sent", sent.exists, 400)
    for node in (1, 2):
        for volume in volumes(c.data(0, node) / "shards"):
            rot_through_link(c, volume, volume.stat().st_size // 4, volume.stat().st_size // 2)
    end.touch()
    snapshot = second.result()
    c.kill(0, 0, wipe=True)
    read = c.call(0, "restore", snapshot, "--target", c.work / "restored", timeout=400)
    if read.rc < 0:
        raise TimeoutError("the dump was neither read nor refused")
    verdict(read.rc == 0, f"the second backup exits 0; after the loss of one node, reading it exits {read.rc}: {read.err[-200:]}")

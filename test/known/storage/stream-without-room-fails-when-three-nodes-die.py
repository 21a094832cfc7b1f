"""Three of a site's six nodes are killed while a dump is being backed up by a host with no room for a copy of it.
Most voters run, so the site still takes backups. CONTROL: two nodes are killed."""
import sys; sys.dont_write_bytecode = True
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from disks import *

# The dump makes the file "sent", and ends once there is a file "end".
DUMP = f"""
import pathlib, random, sys, time
folder = pathlib.Path(sys.argv[1])
for _ in range(300):
    sys.stdout.buffer.write(random.randbytes({MB}))
(folder / "sent").touch()
while folder.exists() and not (folder / "end").exists():
    time.sleep(0.05)
"""

with cluster(sites=1, nodes=6) as c, ThreadPoolExecutor() as pool:
    def voters() -> set[str]:
        names = {node["name"] for node in c.status(0).get("nodes") or [] if node["voter"]}
        return names if len(names) == 5 else set()

    until("the site has five voters", voters)
    small = c.work / "small"
    small.mkdir()
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=100M", "none", small])
    c.undo.callback(subprocess.check_call, ["umount", "-l", small])
    os.environ["TMPDIR"] = str(small)
    backup = pool.submit(c.call, 0, "backup", "--host", "db", "--no-cache", "--stdin-from-command", "--stdin-filename", "dump", "--",
                         sys.executable, "-c", DUMP, c.work, timeout=400)
    until("the dump is sent", (c.work / "sent").exists, 300)
    voting = until("the site has five voters", voters)
    for node in sorted(c.nodes, key=lambda n: f"s0-{n + 1}" in voting)[:2 if CONTROL else 3]:
        c.kill(0, node)
    (c.work / "end").touch()
    reply = backup.result()
    if reply.rc < 0:
        raise TimeoutError("the backup was neither saved nor refused")
    verdict(reply.rc == 0, f"the backup exits {reply.rc}: {reply.err[-200:].strip()}")

"""A snapshot is in the trash. The disks with its file list are unmounted for a while, and gc runs."""
import json
import os
import random
import subprocess
import time
import sys; sys.dont_write_bytecode = True
from pathlib import Path
from typing import Any
from disks import *

with cluster(sites=1, trash="168h", start=False) as c:
    give_disks(c, 1)
    c.start()
    # Disks are added in the middle of the backup only so that its file list is sure to lie on those.
    data = random.randbytes(80 * MB)
    env = {**os.environ, "XDG_CACHE_HOME": str(c.work / "cache" / "db"), "MESHVAULT_PROFILE": str(c.admin)}
    backup: Any = c.mesh.spawn(0, [PROGRAM, "--json", "backup", "--host", "db", "--stdin", "--stdin-filename", "db"], env=env,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert backup.stdin
    backup.stdin.write(data)
    until("most of it is stored", lambda: min(brief(c)["used"]) >= 40, 30)
    time.sleep(2)
    added = [disk(c, node, 1) for node in c.nodes]
    for node in c.nodes:
        c.must(0, "disk", "add", f"s0-{node + 1}", added[node])
    snapshot = json.loads(backup.communicate(timeout=60)[0].splitlines()[-1])["id"]
    (tree := c.work / "tree").mkdir()
    (tree / "db").write_bytes(data)
    c.must(0, "forget", snapshot)
    for folder in added:
        take_away(folder)
    until("the disks are missed", lambda: all("missing" in states for states in brief(c)["disks"]), 30)
    time.sleep(3)
    say(brief(c))
    freed = 0
    for _ in range(0 if CONTROL else 3):
        reply = c.call(0, "gc", timeout=60)
        say("gc", reply)
        freed += json.loads(reply.out).get("freed_bytes", 0) if reply.rc == 0 else 0
        time.sleep(3)
    for folder in added:
        bring_back(folder)
    c.wait_healthy(0, 60)
    undelete = c.call(0, "undelete", snapshot)
    back = within(30, lambda: snapshot in c.listed(0)) and c.restores(0, snapshot, Path("/"), like=tree)
    say(undelete, c.status(0).get("snapshots"))
    verdict(back, f"gc freed {freed} bytes; with every disk back, undelete exits {undelete.rc} and the snapshot restores: {back}")

"""A site that began without --disk gets disks too small for its old shards. A forget and a gc then fill them, and it refuses backups.
CONTROL: nothing is forgotten."""

import sys; sys.dont_write_bytecode = True
import time

from disks import *

with cluster(sites=1) as c:
    tree = random_tree(c.work / "tree", files=1200, size=200_000)
    first = c.backup(0, tree, "web")
    for file in list(tree.glob("*/*"))[::2]:
        file.unlink()
    c.backup(0, tree, "web")
    for node in c.nodes:
        c.must(0, "disk", "add", f"s0-{node + 1}", small_disk(c, f"disk{node}", 120))
    time.sleep(5)
    c.backup(0, random_tree(c.work / "a", files=5, size=1_000_000), "a")
    if not CONTROL:
        c.must(0, "forget", first)
    until("it is freed", lambda: c.ask(0, "trash") == [])
    for _ in range(3):
        print(c.call(0, "gc", as_json=False).out.strip())
    time.sleep(5)
    reply = c.call(0, "backup", random_tree(c.work / "b", files=5, size=1_000_000), "--host", "b")
    verdict(reply.rc == 0, f"after the gc, a backup of 5 MB exits {reply.rc}: {reply.err[-250:].strip()}")

"""A slow dump begins at a lone site. Meanwhile another host stores the same 24 MB, of which one page rots on two nodes. The dump reuses
that data and is confirmed, and the third node is lost. CONTROL: the dump begins after the other host's backup."""
import json
import time
from typing import Any
import sys; sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from common import *

with cluster(sites=1, nodes=3) as c, ThreadPoolExecutor() as pool:
    c.backup(0, random_tree(c.work / "other", files=1, size=1000), "other")  # An empty site has no last pack.
    tree = random_tree(c.work / "tree", files=1, size=24 * MB)
    data, = tree.glob("*/*")
    begun, go = c.work / "begun", c.work / "go"
    script = f"touch {begun}; for i in $(seq 900); do test -e {go} && break; sleep 0.1; done; cat {data}"

    def begin() -> Any:
        dump = pool.submit(c.call, 0, "backup", "--host", "db", "--stdin-from-command", "--stdin-filename", "dump", "--", "sh", "-c", script, cache="db")
        until("the dump has begun", begun.exists)
        time.sleep(1)
        return dump

    dump = None if CONTROL else begin()
    c.backup(0, tree, "standby")
    c.wait_healthy(0)
    time.sleep(3)
    dump = dump or begin()
    rot_same_page(c, 0, (1, 2))
    go.touch()
    reply = dump.result()
    if reply.rc < 0:
        raise TimeoutError("the dump did not end")
    if reply.rc:
        verdict(True, f"the dump is not confirmed: {reply.err[-200:]}")
    c.kill(0, 0, wipe=True)
    c.start_node(0, 0)
    reads = []

    def restored() -> Any:
        reads.append(c.call(0, "restore", json.loads(reply.out.splitlines()[-1])["id"], "--target", c.work / "restored"))
        time.sleep(3 if reads[-1].rc else 0)
        return reads[-1].rc == 0

    whole = within(30, restored) and (c.work / "restored" / "dump").read_bytes() == data.read_bytes()
    verdict(whole, f"the dump exits 0; after the loss of one node, its restore exits {reads[-1].rc}: {reads[-1].err[-200:]}")

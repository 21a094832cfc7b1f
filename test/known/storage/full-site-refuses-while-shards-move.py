"""The runbook's step 2 for a full site: add a node. Once the site has room, it must not be full again while nothing is backed up.

The moves of shards take the room for moments, which a look at `status` can miss. So this tries several new sites.
The control begins to look when the moves have ended.
"""
import re
import time
import sys; sys.dont_write_bytecode = True
from disks import *

SITES_TO_TRY = 1 if CONTROL else 12
STILL_SECONDS = 10


def set_capacity(c: Cluster, node: int) -> None:
    """Takes effect at the node's next start."""
    text = re.sub(r"(?m)^capacity = .*\n", "", c.config(0, node).read_text())
    c.config(0, node).write_text(text.replace("\ncache = ", "\ncapacity = '200MB'\ncache = ", 1))


def fill_and_add_a_node(c: Cluster) -> None:
    for node in c.nodes:
        set_capacity(c, node)
    c.start()
    for i in range(30):
        if try_backup(c, 16, f"old{i}").rc:
            break
    until("the site is full", lambda: c.must(0, "status")["storage"]["full"], 10)
    c.must(0, "node", "add", "s0-4", c.address(0, 3), "--kit", c.kit)
    set_capacity(c, 3)
    c.start_node(0, 3)


def full_again(c: Cluster) -> bool:
    """Watches until the nodes' free space stands still, and says whether the site was full after it had room."""
    had_room = again = False
    free, changed = None, time.monotonic()
    while time.monotonic() - changed < STILL_SECONDS or not had_room:
        status = c.status(0)
        if [n["state"] for n in status.get("nodes", [])] != ["up"] * 4:
            continue
        again |= had_room and status["storage"]["full"]
        had_room |= not status["storage"]["full"]
        if (now := [n.get("free_bytes") for n in status["nodes"]]) != free:
            free, changed = now, time.monotonic()
        time.sleep(0.02)
    return again


for tried in range(1, SITES_TO_TRY + 1):
    with cluster(sites=1, start=False) as c:
        fill_and_add_a_node(c)
        if CONTROL:
            full_again(c)
        if full_again(c):
            verdict(False, f"with a fourth node the site had room, and then said again that it is full and refuses backups (try {tried})")
        c.backup(0, random_tree(c.work / "web", 30, MB), "web")
verdict(True, "once a site with a fourth node had room, it kept it, and took a backup of 30 MB")

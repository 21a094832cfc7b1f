import signal
import subprocess
import sys
import time
from typing import Any
from common import *

TRIP = .6  # The operator is far away, which leaves time to pause a node between the command's two requests.


def waiting_at(c: Cluster) -> Any:
    """The nodes with unread bytes from the operator."""
    sockets = [line.split() for line in c.mesh.run(0, ["ss", "-Htn", "dst", c.mesh.addr(1)]).splitlines()]
    return {int(s[3].split(":")[-1]) - 7401 for s in sockets if int(s[1]) > 1}


with cluster(sites=1, trash="1h") as c:
    tree = random_tree(c.work / "tree", 10, 100_000)
    c.mesh.set_link(0, 1, rtt_ms=1000 * TRIP)
    late = tried = 0
    for attempt in range(6):
        snapshot = c.backup(0, tree, "web")
        takes = min(c.call(1, "forget", "--dry-run", snapshot, site=0).seconds for _ in range(2))
        forget = c.mesh.spawn(1, [PROGRAM, "--profile", c.admin, "--site", "s0", "forget", snapshot], stderr=subprocess.PIPE, text=True)
        time.sleep(takes - TRIP)
        for node in c.nodes:
            c.pause(0, node)
        time.sleep(TRIP * .8)
        forget.send_signal(signal.SIGINT)
        stuck = waiting_at(c)
        for node in set(c.nodes) - (set() if CONTROL else stuck):
            c.pause(0, node, False)
        print(forget.communicate(timeout=60)[1], file=sys.stderr)
        if len(stuck) == 1:
            tried += 1
            time.sleep(3)
            c.must(0, "undelete", snapshot)  # The operator makes sure of it.
            until("the snapshot is listed", lambda: snapshot in c.listed(0), 0)
        for node in c.nodes:
            c.pause(0, node, False)
        c.wait_healthy(0)
        late += len(stuck) == 1 and within(4, lambda: snapshot in trashed(c, 0))
        if late:
            break
    until("a forget was caught at one paused node", lambda: tried, 0)
    verdict(not late, f"{late} of {tried} interrupted forgets (exit {forget.returncode}) took effect after a confirmed undelete")

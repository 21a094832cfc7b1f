import signal
import time
from typing import Any
import sys; sys.dont_write_bytecode = True
from common import *

# A lone site of six loses every data folder just after it has confirmed a backup. It is started before the disks of three
# nodes are mounted. Those turn up a moment later. In the control they are there from the start.
with cluster(sites=1, nodes=6, start=False, trash="1h") as c:
    give_disks(c)
    c.start()
    c.backup(0, small_tree(c, "first"), "web")

    def lengths() -> Any:
        return [[(f, len(frames(f))) for f in state_files(disk(c, 0, node))] for node in c.nodes]

    for i in range(10):
        time.sleep(6)  # All copies catch up.
        before, source = lengths(), small_tree(c, f"last{i}")
        last = c.backup(0, source, "db")
        if len(late := [node for node, now in enumerate(lengths()) if now != before[node]]) == 3:
            break
    lose_data_folders(c, 0)
    assert len(late) == 3, "more than three nodes have the last change"
    late = [] if CONTROL else late
    for node in late:
        disk(c, 0, node).rename(c.work / f"unmounted{node}")
        disk(c, 0, node)
    c.start_site(0)
    within(40, lambda: c.status(0).get("leader"))
    time.sleep(5)
    c.kill_site(0, sig=signal.SIGTERM)
    for node in late:
        remove(disk(c, 0, node))
        (c.work / f"unmounted{node}").rename(str(c.options[0, node][1]))
    offline = from_folders(c, *(disk(c, 0, node) for node in c.nodes))
    c.start_site(0)
    within(90, lambda: c.status(0).get("healthy"))
    if within(20, lambda: last in c.listed(0)):
        verdict(c.restores(0, last, source), "the site lists the last backup")
    show(c, 0, "status")
    show(c, 0, "site", "lost")
    read = show(c, 0, "restore", last, "--target", c.work / "out", *offline, site=None)
    status = c.status(0)
    told = [line for line in (status.get("problems") or []) + (status.get("warnings") or []) if "disk" in line]
    verdict(bool(told), f"every disk is back, a confirmed backup is gone, `restore --from` exits {read.rc}, "
            f"and `status` says {told or ('healthy' if status['healthy'] else 'nothing of it')}")

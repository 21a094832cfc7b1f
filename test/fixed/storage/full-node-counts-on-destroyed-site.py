"""s0 and s1 both have a backup. s0's data folders are copied, and it grows to six, which recodes its packs. Then s1 loses
two of its three nodes for good, and s0's first three go back to the copies and start while other files fill their disks.
Those are deleted, and the added nodes start. CONTROL: s1 loses its third node too, and starts again empty."""

import shutil
import time
import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=2, start=False) as c:
    def stop_s0() -> None:
        mine = [process for (site, _), process in c.running.items() if site == 0]
        for process in mine:
            process.terminate()
        for process in mine:
            process.wait()
        c.kill_site(0)

    added, plain = range(3, 6), c.data
    give_real_disks(c, 1000)
    setattr(c, "data", lambda site, node: plain(site, node) if site else disk(c, node).with_name("data"))
    for node in added:
        c.options[0, node] += ["--disk", disk(c, node)]
    c.start()
    files = random_tree(c.work / "web", 24, MB)
    snapshot = c.backup(0, files, "web", "--wait-for", "all")
    stop_s0()
    for node in c.nodes:
        sh("cp", "-a", c.data(0, node), c.work / f"copy-{node}")
    c.start_site(0)
    c.wait_healthy(0)
    for node in added:
        c.must(0, "node", "add", f"s0-{node + 1}", c.address(0, node), "--kit", c.kit)
        c.start_node(0, node)
    until("the packs are recoded", lambda: (s := brief(c))["healthy"] and len(s["used"]) == 6 and min(s["used"]) >= 5 and not s["moving_packs"], 90)
    c.must(0, "gc")
    stop_s0()
    for node in c.nodes if CONTROL else (0, 1):
        c.kill(1, node, wipe=True)
    if CONTROL:
        c.start_site(1)
    fillers = [disk(c, node).with_name("other-files") for node in c.nodes]
    for node, filler in enumerate(fillers):
        c.put_back(0, node, c.work / f"copy-{node}")
        sh("fallocate", "-l", shutil.disk_usage(filler.parent).free - 20 * MB, filler)
    c.start_site(0)
    until("the three run, or refuse to", lambda: (s := c.status(0)).get("leader") or "a later state" in str(s.get("problems")))
    time.sleep(40)
    print(brief(c))
    for filler in fillers:
        filler.unlink()
    for node in added:
        c.start_node(0, node)
    until("all six run", lambda: sum(bool(n.get("disks")) for n in c.status(0).get("nodes", [])) == 6)
    back = within(45, lambda: snapshot in c.listed(0) and c.restores(0, snapshot, files))
    verdict(back, f"the backup from before the copies restores: {back}; the nodes hold {brief(c)['used']} MB; {brief(c)['problems']}")

"""The data folders of a site of three are copied. It grows to six, which recodes its packs. The three go back to the
copies and start while other files fill their disks. Those are deleted, and the added nodes start.
CONTROL: the disks have room."""

import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1, start=False) as c:
    def stop_all():
        for process in c.running.values():
            process.terminate()
        for process in c.running.values():
            process.wait()
        c.kill_site(0)

    added = range(3, 6)
    give_real_disks(c, 1000)
    c.data = lambda site, node: disk(c, node).with_name("data")  # On a file system of its own, it would hold shards too.
    for node in added:
        c.options[0, node] += ["--disk", disk(c, node)]
    c.start()
    files = random_tree(c.work / "web", 24, MB)
    snapshot = c.backup(0, files, "web")
    stop_all()
    for node in c.nodes:
        sh("cp", "-a", c.data(0, node), c.work / f"copy-{node}")
    c.start()
    for node in added:
        c.must(0, "node", "add", f"s0-{node + 1}", c.address(0, node), "--kit", c.kit)
        c.start_node(0, node)
    until("the packs are recoded", lambda: (s := brief(c))["healthy"] and len(s["used"]) == 6 and min(s["used"]) >= 5 and not s["moving_packs"], 60)
    c.must(0, "gc")
    stop_all()
    fillers = [disk(c, node).with_name("other-files") for node in c.nodes]
    for node, filler in enumerate(fillers):
        c.put_back(0, node, c.work / f"copy-{node}")
        sh("fallocate", "-l", MB if CONTROL else shutil.disk_usage(filler.parent).free - 20 * MB, filler)
    c.start_site(0)
    until("the three run", lambda: c.status(0).get("leader"))
    time.sleep(10)
    print(brief(c))
    for filler in fillers:
        filler.unlink()
    for node in added:
        c.start_node(0, node)
    until("all six run", lambda: sum(bool(n.get("disks")) for n in c.status(0).get("nodes", [])) == 6)
    back = within(15, lambda: snapshot in c.listed(0) and c.restores(0, snapshot, files))
    verdict(back, f"the backup from before the copies restores: {back}; the nodes hold {brief(c)['used']} MB; {brief(c)['problems']}")

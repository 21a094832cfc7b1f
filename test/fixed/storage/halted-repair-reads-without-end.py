"""Three of six nodes are destroyed and replaced, so the site waits for `disk accept-loss`. What does it read meanwhile? CONTROL: only one node is."""
import sys; sys.dont_write_bytecode = True
import json
import time
from disks import *

MB, SECONDS = 1_000_000, 20

with cluster(sites=1, nodes=6) as c:
    c.backup(0, random_tree(c.work / "tree", files=2, size=60 * MB), "web")
    c.wait_healthy(0)
    status = c.status(0)
    names = [n["name"] for n in sorted(status["nodes"], key=lambda n: (n["voter"], n["name"] == status["leader"]))]
    lost = [int(name.split("-")[1]) - 1 for name in names[:1 if CONTROL else 3]]
    for node in lost:
        c.kill(0, node, wipe=True)
    for node in lost:
        c.start_node(0, node)
    if CONTROL:
        time.sleep(5)
        c.wait_healthy(0)
    else:
        until("repair is halted", lambda: c.status(0).get("storage", {}).get("repair_halted"))
    time.sleep(15)

    def on_lan() -> int:
        return int(json.loads(c.mesh.run(0, ["ip", "-j", "-s", "link", "show", "lo"]))[0]["stats64"]["tx"]["bytes"])

    before = on_lan()
    time.sleep(SECONDS)
    moved = on_lan() - before
    verdict(moved < 240 * MB, f"a site of 120 MB that has no work moved {moved // MB} MB between its nodes in {SECONDS} s")

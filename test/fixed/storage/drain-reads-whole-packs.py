"""One healthy node of twelve is drained. How many bytes cross the site's network for each that it held? CONTROL: no drain."""
import sys; sys.dont_write_bytecode = True
import json
import time
from disks import *

MB = 1_000_000

with cluster(sites=1, nodes=12) as c:
    tree = random_tree(c.work / "tree", files=3, size=80 * MB)
    snapshot = c.backup(0, tree, "web")
    c.wait_healthy(0)
    time.sleep(5)

    def on_lan() -> int:
        return int(json.loads(c.mesh.run(0, ["ip", "-j", "-s", "link", "show", "lo"]))[0]["stats64"]["tx"]["bytes"])

    held = next(n["used_bytes"] for n in c.status(0)["nodes"] if n["name"] == "s0-5")
    before = on_lan()
    if CONTROL:
        time.sleep(5)
    else:
        c.must(0, "node", "drain", "s0-5", "--wait")
    moved = on_lan() - before
    if not c.restores(0, snapshot, tree):
        verdict(False, "the snapshot does not restore")
    verdict(moved <= 3 * held, f"the node held {held // MB} MB, and {moved // MB} MB crossed the network: {moved / held:.1f} times as much")

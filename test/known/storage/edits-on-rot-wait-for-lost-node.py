"""s0 and s1 have a file. s0 stores its edits as patches, while s1 is cut off. Two of s0's copies of the old
version rot, the third node is lost and stays down, and the link returns. CONTROL: that node starts again, empty."""
import random
import sys; sys.dont_write_bytecode = True
from disks import *


def restores_somewhere(c: Cluster) -> bool:
    tree = random_tree(c.work / "tree", files=1, size=1)
    text = bytearray(random.randbytes(8 * MB).hex().encode())
    (tree / "text").write_bytes(text)
    c.backup(0, tree, "web", "--wait-for", "all")
    c.wait_healthy(0)
    c.isolate(1)
    old = {volume: volume.stat().st_size for node in (1, 2) for volume in volumes(c.data(0, node) / "shards")}
    for at in range(0, len(text), 64 << 10):
        text[at] = ord("!")
    (tree / "text").write_bytes(text)
    snapshot = c.backup(0, tree, "web")
    c.wait_healthy(0)
    for volume, size in old.items():
        if size > MB:
            rot_through_link(c, volume, size // 4, size // 2)
    c.kill(0, 0, wipe=True)
    c.isolate(1, False)
    if CONTROL:
        c.start_node(0, 0)
    return c.restores(1 if within(45, lambda: snapshot in c.listed(1)) else 0, snapshot, tree)


for _ in range(1 if CONTROL else 5):  # A host that finds its line slow sends whole chunks, and the site then stores no patches.
    with cluster(sites=2) as c:
        if not restores_somewhere(c):
            verdict(False, "45 s after the loss of one node, s1 does not list the backup, and s0 can't restore it")
verdict(True, "after the loss of one node the backup restores")

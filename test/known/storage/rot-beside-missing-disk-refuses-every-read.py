"""A small site has one pack, which a second backup reuses. One page of it rots on two nodes, and the third node's disk goes missing.
The other site has everything. CONTROL: the site also has a second, sound pack."""
import sys; sys.dont_write_bytecode = True
import os

from disks import *

with cluster(sites=2, start=False) as c:
    disks = give_disks(c)
    c.start()
    tree = random_tree(c.work / "tree", files=10, size=10_000)
    c.backup(0, tree, "web", "--wait-for", "all")
    if CONTROL:
        c.backup(0, random_tree(c.work / "other", files=1, size=100), "other", "--wait-for", "all")
    c.wait_healthy(0)
    second = c.backup(0, tree, "web")
    until("the site counts its packs", lambda: c.status(0).get("storage", {}).get("packs") == 1 + CONTROL)
    disks[0].rename(c.work / "gone")
    until("the site misses the disk", lambda: c.status(0).get("storage", {}).get("spares") == 1)
    for disk in disks[1:]:
        rot_through_link(c, volumes(disk)[0], 50_000, 256)
    for disk in disks[1:]:
        with open(volumes(disk)[0], "r+b") as f:  # This has the node read the volume now, as its scrub soon would.
            os.pwrite(f.fileno(), f.read(1), 0)
    until("the nodes have found the rot", lambda: "lack more shards" in str(c.status(0).get("problems")))
    restored = within(180 if CONTROL else 30, lambda: c.restores(0, second, tree))
    verdict(restored, "the snapshot restores" if restored else f"every restore fails, and s0 says {c.status(0).get('problems')}")

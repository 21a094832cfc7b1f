"""One disk dies and is replaced, and the two other copies of a pack each have one bad page, at different places.
CONTROL: no disk dies, and all three copies have such a page."""
import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1, start=False) as c:
    give_disks(c, 1)
    c.start()
    tree = random_tree(c.work / "tree", files=1, size=900_000)
    snapshot = c.backup(0, tree, "web")
    until("the shards are on the disks", lambda: all(sum(v.stat().st_size for v in volumes(disk(c, n))) > 900_000 for n in c.nodes))
    c.backup(0, random_tree(c.work / "other", files=1, size=50_000), "db")
    time.sleep(4)
    if not CONTROL:
        take_away(disk(c, 2))
        until("the disk is missed", lambda: brief(c)["spares"] == 1)
    damaged = c.nodes if CONTROL else (0, 1)
    for node in damaged:  # so that neither is mended before the other has its fault
        c.pause(0, node)
    for node in damaged:
        with open(volumes(disk(c, node))[0], "r+b") as f:
            f.seek(300_000 + node * 200_000)
            f.write(os.urandom(100))
    for node in damaged:
        c.pause(0, node, False)
    time.sleep(5)
    disk(c, 2).mkdir(exist_ok=True)  # the new disk
    healed = within(40, lambda: brief(c)["healthy"])
    restored, listing, gc = c.restores(0, snapshot, tree), c.call(0, "snapshots"), c.call(0, "gc")
    say(brief(c))
    c.must(0, "disk", "accept-loss")
    until("the snapshot restores, so nothing was lost", lambda: time.sleep(1) or c.restores(0, snapshot, tree), 30)
    verdict(healed and restored, f"healthy again: {healed}; the snapshot restores: {restored}; snapshots exits {listing.rc} and gc {gc.rc}; "
                                 "after accept-loss it restores whole")

"""One file of a snapshot is damaged beyond parity at s0, and another at s1. In the control only s0 is damaged."""

import os
import time
from pathlib import Path
import sys; sys.dont_write_bytecode = True
from common import *


def volumes(c: Cluster, site: int) -> dict[Path, int]:
    return {file: file.stat().st_size for node in c.nodes for file in c.data(site, node).rglob("*.vol")}


def overwrite(before: dict[Path, int], after: dict[Path, int]) -> None:
    """Damages 64 KiB in the middle of what each node wrote between two moments."""
    grown = [file for file, size in after.items() if size - before.get(file, 0) > 500_000]
    if len(grown) != 3:
        raise RuntimeError(f"expected one volume to grow at each node: {before} {after}")
    for file in grown:
        with open(file, "r+b") as f:
            f.seek(before.get(file, 0) + 300_000)
            f.write(os.urandom(1 << 16))


with cluster(sites=2, trash="168h") as c:
    tree, snapshots = c.work / "tree", []
    marks: list[list[dict[Path, int]]] = [[{}, {}]]
    for name in "ab":
        snapshots.append(c.backup(0, blob(tree, 700_000, name), "web", "--wait-for", "all"))
        time.sleep(8)
        marks.append([volumes(c, site) for site in c.sites])
    first, both = snapshots
    c.must(0, "forget", first)
    until("s1 has heard", lambda: c.listed(1) == {both})
    cut(c, 0, 1)
    for site in [0] if CONTROL else c.sites:
        overwrite(marks[site][site], marks[site + 1][site])
        c.call(site, "check", "--read-data")
        until(f"s{site} hides the snapshot", lambda: both not in c.listed(site))
    c.mesh.heal(0, 1)
    mended = within(90, lambda: all(both in c.listed(site) for site in c.sites))
    print(c.call(0, "status", as_json=False).out, c.call(0, "site", "lost", as_json=False).out)
    verdict(mended and c.restores(0, both, tree), f"every chunk is whole at some site, and 90 s after the heal {sum(both in c.listed(s) for s in c.sites)} of 2 sites list the snapshot")

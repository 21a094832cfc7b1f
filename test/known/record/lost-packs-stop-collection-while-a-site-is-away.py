"""A site loses the packs of one host's snapshot while the other site is down. In the control that site stays up."""

import os
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2) as c:
    web = c.backup(0, random_tree(c.work / "web", 200, 4000), "web", "--wait-for", "all")
    until("every node has its shards", lambda: (storage := c.status(0).get("storage")) and storage["packs"] and not storage["repairing_packs"])
    volumes = {file: file.stat().st_size for node in c.nodes for file in c.data(0, node).rglob("*.vol")}
    old = c.backup(0, random_tree(c.work / "old", 40, MB), "other", "--wait-for", "all")
    c.must(0, "forget", old)
    until("both sites release it", lambda: not trashed(c, 0))

    if not CONTROL:
        c.kill_site(1)
    for node in c.nodes:  # None is to mend its shards from those of the next.
        c.pause(0, node)
    for file, size in volumes.items():
        with open(file, "r+b") as volume:
            volume.seek(4096)
            volume.write(os.urandom(max(size - 4096, 0)))
    for node in c.nodes:
        c.pause(0, node, False)

    def is_listed() -> bool | None:
        c.call(0, "check", "--read-data")  # It passes if the nodes have already found the damage, and hidden the snapshot.
        listed = c.ask(0, "snapshots")
        return None if listed is None else web in {snapshot["id"] for snapshot in listed}

    until("s0 hides the snapshot, or has mended it", lambda: is_listed() == CONTROL)
    replies = []

    def collected() -> bool:
        replies.append(c.call(0, "gc", as_json=False))
        return stores_less(c, 0, 30 * MB)

    freed = within(120 if CONTROL else 40, collected)
    verdict(freed, f"another host's 40 MB, forgotten and released, are freed: {freed}; gc: {' '.join((replies[-1].out + replies[-1].err).split())}")

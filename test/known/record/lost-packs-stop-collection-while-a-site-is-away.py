"""A site loses the packs of one host's snapshot while the other site is down. In the control that site stays up."""

import os
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2) as c:
    web = c.backup(0, random_tree(c.work / "web", 200, 4000), "web", "--wait-for", "all")
    volumes = {file: file.stat().st_size for node in c.nodes for file in c.data(0, node).rglob("*.vol")}
    old = c.backup(0, random_tree(c.work / "old", 40, MB), "other", "--wait-for", "all")
    c.must(0, "forget", old)
    until("both sites release it", lambda: not trashed(c, 0))

    if not CONTROL:
        c.kill_site(1)
    for file, size in volumes.items():
        with open(file, "r+b") as volume:
            volume.seek(4096)
            volume.write(os.urandom(max(size - 4096, 0)))
    c.call(0, "check", "--read-data")  # It passes if the nodes have already found the damage, and hidden the snapshot.
    until("s0 hides the snapshot, or has mended it", lambda: (web in c.listed(0)) == CONTROL)
    replies = []

    def collected() -> bool:
        replies.append(c.call(0, "gc", as_json=False))
        return int(c.status(0)["storage"]["bytes"]) < 30 * MB

    freed = within(120 if CONTROL else 40, collected)
    verdict(freed, f"another host's 40 MB, forgotten and released, are freed: {freed}; gc: {' '.join((replies[-1].out + replies[-1].err).split())}")

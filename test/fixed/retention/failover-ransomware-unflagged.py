"""A host fails over to a site that lacks only its latest snapshot, and is ransomed. CONTROL: that site has caught up."""

import os
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2, trash=WEEK) as c:
    tree = documents(c.work / "tree")
    good = nights(c, 4, tree, "web", "--wait-for", "all")
    if not CONTROL:
        c.mesh.set_link(0, 1, mbit=1, rtt_ms=80)
    (tree / "video.txt").write_bytes(os.urandom(3_000_000))  # 24 s on the slow link
    good += nights(c, 1, tree, "web")
    if CONTROL:
        c.wait_listed(good)
    else:
        until("s1 has heard of it", lambda: c.status(1).get("snapshots", {}).get("pending"))
    encrypt(tree)
    bad = nights(c, 1, tree, "web", site=1)
    assert CONTROL or good[-1] not in c.listed(1), "the link was too fast"
    c.mesh.unshape()
    c.wait_listed(good + bad)
    bad += nights(c, 2, tree, "web", "--wait-for", "all")
    until("s0 knows that s1 has all", lambda: all(len(s["sites"]) == 2 for s in c.must(0, "snapshots")))
    judge_guard(c, good, bad, "web", "after ransomware")

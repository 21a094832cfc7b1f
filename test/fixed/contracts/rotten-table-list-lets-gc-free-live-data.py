"""One bit flips in consensus/MANIFEST-* of one node of three. The site restarts, and collects. CONTROL: no bit flips."""

import json
import time
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    tree = random_tree(c.work / "tree", 40, 200_000)
    first = c.backup(0, tree, "web")
    for i, file in enumerate(sorted(tree.rglob("f*"))):
        if i % 8:
            file.unlink()
    kept = c.backup(0, tree, "web")
    restart(c, 0, 0)
    c.backup(0, random_tree(c.work / "other", 3, 200_000), "db")
    c.must(0, "forget", first)
    until("gc has copied what is still used into a new pack", lambda: c.must(0, "gc")["copied_bytes"] > 0, 60)
    assert c.restores(0, kept, tree)

    for node in c.running.values():
        node.kill()
    c.kill_site(0)
    if not CONTROL:
        rot_last_record(c, 0, 0)
    c.start_site(0)
    empty_if_it_refuses(c, 0, 0)
    freed, began = 0, time.monotonic()
    while time.monotonic() - began < 45 and not freed:
        reply = c.call(0, "gc", timeout=40)
        freed += json.loads(reply.out)["freed_bytes"] if reply.rc == 0 else 0
        time.sleep(3)
    time.sleep(max(0, began + 70 - time.monotonic()))  # By then the nodes have compared their states.
    restored = sum(c.restores(0, kept, tree, timeout=15) for _ in range(3))
    verdict(restored == 3, f"gc freed {freed} bytes, and then {restored} of 3 restores of the kept snapshot worked; status: {c.status(0).get('problems')}")

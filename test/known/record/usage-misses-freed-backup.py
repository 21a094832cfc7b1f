"""A host without a quota backs up, its site restarts, and the snapshot is freed. CONTROL: the site does not restart."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    def added() -> int:
        return sum(host["added_bytes"] for host in c.must(0, "usage") or [])

    snapshot = c.backup(0, random_tree(c.work / "tree", files=5, size=MB), "web")
    before = added()
    assert before >= 5 * MB, before
    if not CONTROL:
        c.kill_site(0)
        c.start()
    c.must(0, "forget", snapshot)
    until("the snapshot is freed", lambda: c.must(0, "gc")["freed_bytes"] or c.status(0)["storage"]["used_bytes"] < MB)
    verdict(within(10, lambda: added() == before), f"usage counts {added()} of the night's {before} bytes")

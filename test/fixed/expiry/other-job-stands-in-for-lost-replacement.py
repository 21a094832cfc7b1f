"""A policy expires a dump for the next one, which then rots beyond repair. Another job of the dataset has run since. CONTROL: it has not."""

import os
import signal
from typing import Any
import sys; sys.dont_write_bytecode = True
from common import *


def sizes() -> Any:
    return {f: f.stat().st_size for node in c.nodes for f in (c.data(0, node) / "shards").rglob("*") if f.is_file()}


with cluster(sites=1, trash="168h") as c:
    dumps, etc = c.work / "dumps", text_tree(c.work / "etc", 3)
    dumps.mkdir()
    newer = ""
    for night in range(4):
        (dumps / "dump").write_bytes(os.urandom(6_000_000))
        before = sizes()
        older, newer = night and newer, c.backup(0, dumps, "db")
        # A backup may be confirmed before its third copy is written, and that copy must rot too.
        until("each node has the dump", lambda: sum(sizes().values()) - sum(before.values()) >= 6_000_000 * len(c.nodes), 60)
    after = sizes()
    if not CONTROL:
        c.backup(0, etc, "db")
    c.must(0, "policy", "set", "fleet", "--host", "db", "--keep-last", "1")
    c.must(0, "policy", "apply")
    assert older not in c.listed(0), "the policy expires the older dump"
    c.kill_site(0, sig=signal.SIGTERM)
    # Nodes put the dump's packs in different orders and volumes. Four fifths of each copy rot, so that some part rots in all three.
    for file, size in after.items():
        if (grown := size - before.get(file, 0)) > 500_000:
            with open(file, "r+b") as out:
                out.seek(size - 9 * grown // 10)
                out.write(os.urandom(8 * grown // 10))
    c.start_site(0)
    until("the site has a leader", lambda: c.status(0).get("leader"))
    until("the newer dump is found lost", lambda: c.call(0, "check", "--read-data") and c.status(0).get("snapshots", {}).get("lost"), 60)
    back = within(30, lambda: older in c.listed(0))
    print(c.call(0, "trash", as_json=False).out, c.call(0, "site", "lost", as_json=False).out, file=sys.stderr)
    verdict(back, f"the replacement is lost, and the older dump is {'back' if back else 'still in the trash'}")

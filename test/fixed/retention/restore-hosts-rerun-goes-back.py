"""restore-hosts fetches the newest snapshot from its only site, that site dies, and the command is run again. CONTROL: it lives."""

import json
from typing import Any
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2) as c:
    tree = documents(c.work / "tree", 2, 1000)
    (tree / "ledger").write_text("old")
    c.backup(0, tree, "web", "--wait-for", "all")
    c.mesh.partition(0, 1)
    (tree / "ledger").write_text("the newest")
    c.backup(1, tree, "web")
    ledger = c.work / "out/web/default" / tree.relative_to("/") / "ledger"

    def run() -> Any:  # from a third place, which reaches both sites
        return c.call(2, "restore-hosts", "web", "--target", c.work / "out", site=None)

    assert run().rc == 0 and ledger.read_text() == "the newest"
    if not CONTROL:
        c.kill_site(1)
    reply = run()
    verdict(ledger.read_text() == "the newest",
            f"the second run exits {reply.rc}, {[h['state'] for h in json.loads(reply.out)['hosts']]}, and the ledger is {ledger.read_text()!r}")

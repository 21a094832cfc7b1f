"""restore-hosts --delete, where a dump is named into a folder that a later job saves. CONTROL: that job comes first."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    var, target = documents(c.work / "var", 3, 1000), c.work / "target"
    dump = var / "shop.sql"
    jobs = [["--stdin-filename", dump, "--stdin-from-command", "--", "echo", "rows"], [var]]
    for job in reversed(jobs) if CONTROL else jobs:
        c.must(0, "backup", "--host", "web", *job)
    done = c.call(0, "restore-hosts", "web", "--target", target, "--verify", "--delete", as_json=False)
    there = (target / "web/default" / dump.relative_to("/")).exists()
    verdict(there or done.rc != 0, f"exit {done.rc}, {done.out.splitlines()[-1]}; the dump is {'there' if there else 'missing'}")

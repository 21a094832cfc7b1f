"""The first release saved a folder of 200 files with one excluded, and a policy is set after the upgrade. CONTROL: nothing is excluded."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK, program=PREVIOUS) as c:
    tree, old = documents(c.work / "tree", 200, 1000), []
    (tree / "scratch.tmp").write_text("scratch")
    exclude = [] if CONTROL else ["--exclude", "*.tmp"]
    for night in range(12):
        (tree / f"letter{night}.txt").write_text("Dear all")
        old += nights(c, 1, tree, "web", *exclude)
    before = c.call(0, "policy", "set", "fleet", "--host", "*", "--keep-last", "2", "--dry-run", as_json=False).out.splitlines()[-1]
    c.kill_site(0, sig=signal.SIGTERM)
    c.program = PROGRAM
    c.start()
    nights(c, 3, tree, "web", *exclude)
    set_policy(c, "--keep-last", "2")
    apply_policy(c)
    apply_policy(c)
    kept = len(c.listed(0) & set(old))
    verdict(kept == 0, f"before the upgrade: {before} After it and three more backups, --keep-last 2 keeps {kept} of the "
                       f"{len(old)} old snapshots; report {findings(c, 0, 'web')}")

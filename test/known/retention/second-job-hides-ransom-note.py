"""A job saves homes/*, and another job one of those homes. All is encrypted, and a ransom note is left beside the homes. CONTROL: no second job."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    homes, paths = c.work / "homes", c.work / "paths"
    for i in range(10):
        documents(homes / f"user{i}", 12, 100_000)
    small = documents(homes / "settings", 2, 1000)
    paths.write_text(f"{homes}/*\n")
    for _ in range(4):
        c.must(0, "backup", "--host", "web", "--files-from", paths)
        if not CONTROL:
            c.backup(0, small, "web")
    encrypt(homes)
    (homes / "HOW-TO-PAY").write_text("Pay.")
    bad = [c.must(0, "backup", "--host", "web", "--files-from", paths)["id"] for _ in range(3)]
    found = findings(c, 0, "web")
    plan = c.call(0, "restore-hosts", "web", "--target", c.work / "target", as_json=False)
    verdict("rewritten" in found, f"flags {[flags(c, 0, id) for id in bad]}, report {found}; restore-hosts exits {plan.rc}")

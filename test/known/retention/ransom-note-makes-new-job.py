"""A job saves homes/*. All is encrypted, and a ransom note is left beside the homes. CONTROL: no note."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    homes, paths = c.work / "homes", c.work / "paths"
    for i in range(120):
        documents(homes / f"user{i}-with-a-long-name", 1, 400_000)
    paths.write_text(f"{homes}/*\n")
    for _ in range(4):
        c.must(0, "backup", "--host", "web", "--files-from", paths)
    encrypt(homes)
    if not CONTROL:
        (homes / "HOW-TO-PAY").write_text("Pay.")
    bad = c.must(0, "backup", "--host", "web", "--files-from", paths)["id"]
    found = findings(c, 0, "web")
    plan = c.call(0, "restore-hosts", "web", "--target", c.work / "target", "--dry-run", as_json=False)
    verdict("rewritten" in found, f"flags {flags(c, 0, bad)}, report {found}; restore-hosts exits {plan.rc}: {plan.out.splitlines()[-1]}")

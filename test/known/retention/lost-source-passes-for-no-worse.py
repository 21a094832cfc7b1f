"""A host has one file that the backup can never read. Then the source that holds it goes missing."""

import sys

sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    home, share = documents(c.work / "home", 18, 100_000), documents(c.work / "share", 12, 100_000)
    locked = (home if CONTROL else share) / "locked"
    locked.write_text("private")
    locked.chmod(0)
    user = without_privilege(c)
    good = nights(c, 4, home, "web", share, program=user)
    share.rename(c.work / "away")
    bad = nights(c, 7, home, "web", share, program=user)
    omitted = [snapshot(c, 0, id)["omitted"] for id in (good[-1], bad[-1])]
    set_policy(c, "--keep-last", "3")
    apply_policy(c)
    kept = c.listed(0)
    verdict(good[-1] in kept, f"--keep-last 3 kept {len(kept & set(good))} of the {len(good)} snapshots that have share, and "
                              f"{len(kept & set(bad))} that could read none of it; omitted before and after: {omitted}")

"""One old backup is imported as in docs/moving-in.md, the host has ten quiet nights, and ransomware strikes. CONTROL: no import."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree = c.work / "tree"
    if not CONTROL:
        c.backup(0, documents(tree), "web", "--time", "2021-12-31 23:00:00")
    good = nights(c, 10, documents(tree), "web")
    flagged = sum(bool(flags(c, 0, id)) for id in good)
    encrypt(tree)
    nights(c, 3, tree, "web")
    set_policy(c, "--keep-last", "3")
    apply_policy(c)
    kept = c.listed(0) & set(good)
    verdict(not flagged and good[-1] in kept, f"{flagged} of {len(good)} quiet nights are flagged; after the attack --keep-last 3 kept {len(kept)} of them")

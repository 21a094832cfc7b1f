"""A folder with an eighth of a job is unreadable for a night, and comes back encrypted.
CONTROL: it is encrypted without having been unreadable."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree, program = documents(c.work / "tree", files=100, size=20_000), without_privilege(c)
    contracts = documents(tree / "contracts", files=15, size=20_000)
    good = nights(c, 4, tree, "web", program=program)
    if not CONTROL:
        contracts.chmod(0)
        nights(c, 1, tree, "web", program=program)
        contracts.chmod(0o755)
    encrypt(contracts)
    judge_guard(c, good, nights(c, 3, tree, "web", program=program), "web", "15 of 115 files are encrypted")

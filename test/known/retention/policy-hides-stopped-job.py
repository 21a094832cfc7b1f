"""Of two nightly jobs in a dataset one stops, and --keep-last 2 thins the other. CONTROL: no policy."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    home, db = documents(c.work / "home", 3, 1000), documents(c.work / "db", 3, 1000)
    if not CONTROL:
        set_policy(c, "--keep-last", "2")
    mornings = []
    for night in range(6):
        set_clock(c, 0, 24 * (night - 5))
        nights(c, 1, home, "web")
        if night < 3:
            nights(c, 1, db, "web")
        apply_policy(c)
        mornings.append(findings(c, 0, "web"))
    verdict(all("late" in found for found in mornings[4:]), f"the findings two and three days after the job's last backup: {mornings[4:]}")

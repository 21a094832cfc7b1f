"""One backup is dated eight days ahead and forgotten; six honest nights follow. CONTROL: that backup's clock is right."""

from typing import Any
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash="720h") as c:
    tree = documents(c.work / "tree", 3, 1000)

    def night(day: int) -> Any:
        set_clock(c, 0, 24 * day)
        return nights(c, 1, tree, "web")[0]

    set_policy(c, "--keep-daily", "14")
    honest = [night(-10), night(-9)]
    misdated = night(-8 if CONTROL else 0)
    honest.append(night(-7))
    c.must(0, "forget", misdated)  # as the manual says
    honest += [night(day) for day in range(-6, -1)]
    apply_policy(c)
    assert set(honest) <= c.listed(0), "expired before the date came"
    set_clock(c, 0, -0.5)  # The wrong date comes round.
    for v in c.must(0, "policy", "apply", "--dry-run")["snapshots"]:
        print(v["time"], v["keep"], v["reasons"], file=sys.stderr)
    apply_policy(c)
    kept = len(c.listed(0) & set(honest))
    verdict(kept == len(honest), f"--keep-daily 14 kept {kept} of {len(honest)} snapshots of {len(honest)} different days")

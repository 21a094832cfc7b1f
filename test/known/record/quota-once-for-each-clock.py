"""Two sites are in contact, and the clock of one is two days behind. A host backs up four fifths of its quota at each.

In the control, the clocks are right.
"""
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2, start=False) as c:
    for node in [] if CONTROL else c.nodes:
        c.wrappers[0, node] = ["env", "MESHVAULT_CLOCK_OFFSET=-48h"]
    c.start()
    profile = host_with_quota(c, "web", 5 * MB)
    c.must(0, "backup", random_tree(c.work / "a", 4, MB), "--wait-for", "2", profile=profile, cache="web")
    second = c.call(1, "backup", random_tree(c.work / "b", 4, MB), profile=profile, cache="web")
    verdict(second.rc != 0, f"with a quota of 5 MB, and 4 MB saved at s0, 4 MB more at s1: {said(second)}")

"""A dataset stopped 16 days ago, and an age limit then ends its snapshots. The control has no limit."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, until, verdict  # noqa: E402
from helpers import show, small_tree  # noqa: E402

with cluster(sites=1) as c:
    tree = small_tree(c, "tree")
    c.must(0, "host", "add", "hr", "--out", c.work / "hr.profile")
    for days in 18, 17, 16:
        c.backup(0, tree, "hr", "--dataset", "payroll", "--time", time.strftime("%FT%TZ", time.gmtime(time.time() - days * 86400)))
    running = c.backup(0, tree, "hr", "--dataset", "files")
    assert "payroll" in show(c, 0, "report").out, "the report does not miss the dataset at first"
    if not CONTROL:  # The seconds stand for 14 days.
        c.must(0, "policy", "set", "hr", "--host", "hr", "--dataset", "payroll", "--delete-after", "2s", "--kit", c.kit)
        until("the limit ends them", lambda: c.must(0, "policy", "apply") is not None and c.listed(0) == {running})
        until("they are freed", lambda: c.must(0, "gc") is not None and "payroll" not in str(c.must(0, "trash")))
    reply = show(c, 0, "report")
    assert reply.rc == 0, "there is no report"
    verdict("payroll" in reply.out, f"the report names the dataset that has stopped: {'payroll' in reply.out}")

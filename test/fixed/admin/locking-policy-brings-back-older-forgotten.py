"""A cut-off site takes a backup and forgets it. Only afterwards is a locking policy set elsewhere. The control has no cut."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, until, verdict, within  # noqa: E402
from helpers import small_tree  # noqa: E402

with cluster(sites=2, trash="168h") as c:
    c.isolate(1, not CONTROL)
    older = c.backup(1, small_tree(c, "tree"), "web")
    mistake = c.backup(1, small_tree(c, "secrets"), "web")
    if CONTROL:
        c.wait_listed([older, mistake])
    c.must(1, "forget", mistake)
    until("s0 does not list the snapshot", lambda: mistake not in c.listed(0))
    time.sleep(5)
    c.must(0, "policy", "set", "fleet", "--host", "web", "--force", "--keep-last", "3", "--lock", "7y")
    c.isolate(1, False)
    c.wait_listed([older])
    if within(15, lambda: mistake in c.listed(1)):
        verdict(False, f"the snapshot that was forgotten before the policy existed is back. {c.call(1, 'forget', mistake).err.strip()}")
    verdict(True, "the snapshot that was forgotten before the policy existed is still gone")

import subprocess
import time
import sys; sys.dont_write_bytecode = True
from common import *

# Another program fills the disks of a lone site, which stays healthy. Operators go on working, and one locks a snapshot.
# The site then loses its data folders, and comes back from the disks. In the control nothing fills them.
with cluster(sites=1, start=False, trash="1h") as c:
    mounts = small_disks(c, 0, "200m")
    c.start()
    snapshot = c.backup(0, small_tree(c, "srv"), "web")
    time.sleep(3)
    if not CONTROL:
        for mount in mounts:
            subprocess.run(["dd", "if=/dev/zero", f"of={mount}/other", "bs=1M", "count=300"], capture_output=True)
    for i in range(40):  # A copy has room set aside for 32 changes.
        c.call(0, "quota", "set", f"q{i}", "--host", f"h{i}", "--nightly", "1GB", timeout=2)
    time.sleep(12)
    if c.call(0, "lock", snapshot, "--for", "1d", timeout=30).rc:
        assert not CONTROL
        verdict(True, "the lock is not confirmed")
    healthy = c.status(0).get("healthy")
    time.sleep(6)
    lose_data_folders(c, 0)
    for mount in mounts:
        (mount / "other").unlink(missing_ok=True)
    c.start_site(0)
    c.wait_healthy(0)
    forget = show(c, 0, "forget", snapshot)
    verdict(forget.rc != 0, f"`lock` exited 0 at a site that was {'' if healthy else 'not '}healthy, and once that is back from its disks, `forget` exits {forget.rc}")

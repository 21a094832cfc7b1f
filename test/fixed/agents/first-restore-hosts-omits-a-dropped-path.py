"""A path is taken out of a central job, and the host is then restored. In the control it was also restored before that."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, verdict  # noqa: E402
from common import Host, job_set  # noqa: E402
from helpers import show, small_tree  # noqa: E402

with cluster(sites=1) as c:
    Host(c, "web-1").start()
    uploads, site = small_tree(c, "uploads", size=1000), small_tree(c, "site", files=40, size=1000)
    run, restore = ["job", "run", "files", "--host", "web-1", "--wait"], ["restore-hosts", "web-1", "--target", c.work / "recovered"]
    job_set(c, "files", "web-*", "--path", uploads, "--path", site)
    c.must(0, *run)
    if CONTROL:
        c.must(0, *restore)
    job_set(c, "files", "web-*", "--path", site)
    c.must(0, *run)
    reply = show(c, 0, *restore)
    assert Path(f"{c.work}/recovered/web-1/files{site}").is_dir(), "the host is not restored"
    named = str(uploads) in reply.out + reply.err
    verdict(named and reply.rc != 0, f"restore-hosts exits {reply.rc}, and names the path that only the older snapshot has: {named}")

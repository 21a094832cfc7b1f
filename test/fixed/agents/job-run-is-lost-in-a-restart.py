"""`job run` asks a host whose line is out for some seconds. Meanwhile the site's nodes are restarted one by one.

In the control, no node is restarted.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, until, verdict, within  # noqa: E402
from common import Host, job_set  # noqa: E402
from helpers import show, small_tree  # noqa: E402

with cluster(sites=1) as c:
    host = Host(c, "web-1", at=2).start()
    job_set(c, "files", "web-*", "--path", small_tree(c, "srv"))
    until("the agent has the job", lambda: "job files is set" in host.said())
    c.isolate(2)
    asked, began = show(c, 0, "job", "run", "files", "--host", "web-1"), time.monotonic()
    for node in () if CONTROL else c.nodes:
        c.kill(0, node)
        c.start_node(0, node)
        c.wait_healthy(0)
    time.sleep(max(0, began + 10 - time.monotonic()))
    c.isolate(2, False)
    out = time.monotonic() - began
    assert out < 28, "the restarts took longer than a request lives"
    ran = within(45, lambda: c.listed(0))
    verdict(ran or asked.rc != 0, f"job run exits {asked.rc}, the line is back after {out:.0f} s, and the job has run: {ran}")

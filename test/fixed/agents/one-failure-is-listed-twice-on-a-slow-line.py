"""Hosts on lines with round trips of 510 to 650 ms each have one run whose hook fails.

In the control, the round trips are a fifth of that.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, random_tree, verdict  # noqa: E402
from common import Host  # noqa: E402
from helpers import show  # noqa: E402

with cluster(sites=1) as c:
    c.must(0, "job", "set", "files", "--host", "web-*", "--path", random_tree(c.work / "srv", 3, 1000), "--before", "prepare")
    listed = {}
    for rtt in (510, 580, 650):
        host = Host(c, f"web-{rtt}", at=2).start()
        host.hook("prepare", "echo no room >&2; exit 1")
        c.mesh.set_link(0, 2, 10, rtt / 5 if CONTROL else rtt)
        host.run("files")
        time.sleep(5)
        assert host.said().count("job files starts") == 1
        c.mesh.set_link(0, 2)
        listed[rtt] = c.call(0, "runs", "--failed", "--host", host.name, as_json=False).out.count("no room")
    show(c, 0, "runs", "--failed")
    verdict(max(listed.values()) == 1, f"how often runs lists the one failure, by round trip in ms: {listed}")

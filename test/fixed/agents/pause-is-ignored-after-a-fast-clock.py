"""A job is changed at a cut-off site whose clock is ten minutes fast. That site goes down, and the job is paused at the other."""

import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, random_tree, until, verdict, within  # noqa: E402
from common import Host, job_set  # noqa: E402

with cluster(sites=2) as c:
    host = Host(c, "web-1", at=2)
    files = random_tree(c.work / "files", files=2, size=100)
    job_set(c, "files", "web-*", "--path", files, "--every", "2s")
    until("s1 has the job", lambda: c.ask(1, "job", "list"))
    c.mesh.partition(0, 1)
    c.kill_site(0)
    os.environ["MESHVAULT_CLOCK_OFFSET"] = "0s" if CONTROL else "10m"
    c.start_site(0)
    del os.environ["MESHVAULT_CLOCK_OFFSET"]
    until("the job is changed", lambda: c.call(0, "job", "set", "files", "--host", "web-*", "--path", files, "--every", "3s").rc == 0)
    host.start()
    until("the agent has the change", lambda: "files saved" in host.said())

    c.kill_site(0)
    until("the agent is connected to s1", lambda: c.must(1, "host", "list")[0]["agent"])
    c.must(1, "job", "pause", "files")

    def rests() -> bool:
        before = host.said().count("files starts")
        time.sleep(10)
        return host.said().count("files starts") == before

    paused = within(60, rests)
    verdict(paused, f"`job list` says paused: {c.must(1, 'job', 'list')[0]['paused']}; a minute later the connected agent "
            f"{'rests' if paused else 'still runs the job'}")

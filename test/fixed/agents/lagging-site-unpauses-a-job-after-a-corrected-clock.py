"""A job is set while s0's clock is a minute fast, which is then put right. With s1 cut off, the job is paused at s0, and s0 goes down.
CONTROL: the clock is never wrong."""

import os
import time
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from common import Host, job_set  # noqa: E402
from case import CONTROL, cluster, random_tree, until, verdict, within  # noqa: E402

with cluster(sites=2) as c:
    def restart(offset: str) -> None:
        c.kill_site(0)
        os.environ["MESHVAULT_CLOCK_OFFSET"] = offset
        c.start_site(0)
        del os.environ["MESHVAULT_CLOCK_OFFSET"]
        c.wait_healthy(0)

    host = Host(c, "web-1", at=2)
    restart("0s" if CONTROL else "70s")
    job_set(c, "files", "web-*", "--path", random_tree(c.work / "files", files=2, size=100), "--every", "3s")
    caught_up = time.monotonic() + 70
    until("s1 has the job", lambda: c.ask(1, "job", "list"))
    restart("0s")
    host.start()
    until("the job runs", lambda: "files saved" in host.said())
    time.sleep(10)
    c.mesh.partition(0, 1)
    paused = c.call(0, "job", "pause", "files")
    assert c.must(0, "job", "list")[0]["paused"], paused
    time.sleep(6)
    before = host.said().count("files starts")
    time.sleep(7)
    assert host.said().count("files starts") == before, "the agent has not paused"
    assert time.monotonic() < caught_up + 15, "too slow"
    c.kill_site(0)
    until("the agent is connected to s1", lambda: c.must(1, "host", "list")[0]["agent"])
    back = within(max(0, caught_up - time.monotonic()) + 75, lambda: host.said().count("files starts") > before)
    print(host.said()[-600:])
    verdict(not back, f"at a site that is behind, the paused job {'runs again' if back else 'stays paused'}")

"""A run's process is killed, as for lack of memory, while its hook before works. The agent lives on."""

import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, random_tree, until, verdict  # noqa: E402
from common import Host, job_set  # noqa: E402

with cluster(sites=1) as c:
    host = Host(c, "db-1").start()
    events, pids = c.work / "events", c.work / "pids"
    host.hook("dump", f"echo $$ >>{pids}\ntrap 'exit 1' TERM\necho before >>{events}\nsleep 100 & wait")
    host.hook("tidy", f"echo after >>{events}")
    job_set(c, "db", "db-*", "--path", random_tree(c.work / "dumps", 2, 100), "--before", "dump", "--after", "tidy", "--every", "1h")
    until("the hook before runs", events.exists)

    def is_hook(pid: str) -> bool:
        """Another program may have the number by now."""
        try:
            return bytes(host.hooks / "dump") in Path(f"/proc/{pid}/cmdline").read_bytes()
        except OSError:
            return False

    def living() -> list[int]:
        return [int(pid) for pid in pids.read_text().split() if is_hook(pid)]

    try:
        os.kill(host.run_processes()[0], signal.SIGTERM if CONTROL else signal.SIGKILL)
        until("the run is tried again", lambda: events.read_text().count("before") == 2, 90)
        order, at_once = events.read_text().split(), len(living())
    finally:
        for pid in living():
            os.killpg(pid, signal.SIGKILL)
    verdict(order == ["before", "after", "before"] and at_once == 1, f"the hooks ran in the order {order}, and {at_once} of the hook before run at once")

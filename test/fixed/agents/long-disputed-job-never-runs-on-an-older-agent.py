"""A job with 9 KiB of patterns is changed at two sites that are apart. After the cut, a host whose agent is still of 0.6 gets the job.

In the control, the agent is of the new release.
"""

import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CHECKOUT, CONTROL, PROGRAM, cluster, random_tree, until, verdict, within  # noqa: E402
from common import Host  # noqa: E402
from helpers import show  # noqa: E402

with cluster(sites=2) as c:
    released = c.work / "meshvault-0.6"
    subprocess.check_call([f"{CHECKOUT}/test/build", released, "4cdaa744"])
    c.isolate(1)
    for site in c.sites:
        paths = [f"--path={random_tree(c.work / f'{site}-{i:03}{150 * chr(120)}', 1, 10)}" for i in range(48)]
        c.must(site, "job", "set", "files", "--host", "web-*", *paths, "--every", "6h")
    c.isolate(1, False)
    until("s0 has both versions", lambda: "files" in c.call(0, "status", as_json=False).out)
    Host(c, "web-1").start(program=PROGRAM if CONTROL else str(released))
    saved = within(15, lambda: c.listed(0))
    show(c, 0, "runs")
    verdict(saved, f"the host has saved a snapshot: {saved}")

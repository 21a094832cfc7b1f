"""s0, the busier site, is cut off from s1. The host loses its route to s0 just as s0 confirms, and saves newer data at s1.

In the control the confirmation arrives, and the host makes its next backup at s1.
"""

import sys; sys.dont_write_bytecode = True
from common import *

from concurrent.futures import ThreadPoolExecutor

with cluster(sites=2) as c, ThreadPoolExecutor() as pool:
    tree = blob(c.work / "tree", 1000)
    (tree / "ledger").write_text("yesterday")
    c.backup(0, tree, "web", "--wait-for", "all")
    cut(c, 0, 1)
    for i in range(10):
        c.backup(0, blob(c.work / "other", 1000), f"neighbour-{i}")
    before = c.listed(0)
    c.mesh.set_direction(0, 2, delay_ms=400)
    (tree / "ledger").write_text("earlier")
    running = pool.submit(c.must, 2, "backup", tree, "--host", "web", site=None, cache="web", timeout=200)
    while c.listed(0) == before and not running.done():
        pass
    if CONTROL:
        running.result()
    c.mesh.partition(0, 2)
    (tree / "ledger").write_text("later")
    confirmed = c.backup(1, tree, "web") if CONTROL else running.result()["id"]
    assert c.call(1, "dump", confirmed, tree / "ledger", as_json=False).out == "later", "the backup did not move on"
    c.mesh.heal(0, 1)
    c.wait_listed(c.listed(0) | {confirmed})
    got = c.call(1, "dump", "latest", tree / "ledger", "--host", "web", site=None, as_json=False)
    verdict(got.out == "later", f"the host's last backup is {confirmed[:8]}, and latest has the {got.out} file: {' '.join(got.err.split())}")

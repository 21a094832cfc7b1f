"""Release 0.4 has imported a job's history newest first. Then s0 is upgraded, and s1 not yet. CONTROL: s1 is upgraded too."""
import signal
import subprocess
import tempfile
import time
import sys, pathlib; sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *

with tempfile.TemporaryDirectory() as built:
    released = f"{built}/meshvault"
    subprocess.check_call([f"{CHECKOUT}/test/build", released, "18b3fb4c"])
    with cluster(sites=2, trash="7d", program=released) as c:
        tree = random_tree(c.work / "tree", 3, 100)
        for days in (10, 20, 30):
            c.backup(0, tree, "web", "--time", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - days * 86400)))
        c.must(0, "policy", "set", "web", "--host", "web", "--keep-last", "2")
        c.program = PROGRAM
        for site in c.sites if CONTROL else [0]:
            for node in c.nodes:
                c.kill(site, node, sig=signal.SIGTERM)
                c.start_node(site, node)
                c.mesh.wait_port(site, 7401 + node)
                c.wait_healthy(site)
        nights = {c.backup(0, tree, "web", "--wait-for", "all") for _ in range(9)}
        thinned = within(60, lambda: c.call(0, "policy", "apply").rc == 0 and not nights <= c.listed(0))
        pending = c.call(0, "policy", "apply", "--dry-run", as_json=False).out.count("verdict pending")
        verdict(thinned, f"--keep-last 2 leaves {len(nights & c.listed(0))} of 9 new backups, and calls {pending} snapshots pending")

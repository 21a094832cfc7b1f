import hashlib
import os
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import *
from helpers import *

# Hosts behind one line each dump a file of 40 MB. The line falls from 400 to MBIT Mbit/s for a minute, and then recovers. No node has a fault.
# Each has its own profile, or with OWN=0 they share one. In the control the line stays quick.
HOSTS, MBIT, OWN = int(os.environ.get("HOSTS", 30)), float(os.environ.get("MBIT", 10)), os.environ.get("OWN") != "0"
with cluster(sites=1, trash="168h") as c:
    tree = random_tree(c.work / "tree", 1, 40 * MB)
    file = next(tree.rglob("f*"))
    wanted = hashlib.sha256(file.read_bytes()).hexdigest()
    if OWN:
        c.must(0, "token", "add", "fleet", "--hosts", "web-*", "--out", c.work / "token")
        for i in range(HOSTS):
            c.must(0, "enrol", f"web-{i}", "--out", c.work / f"profile{i}", profile=c.work / "token")
    snapshots = [c.backup(0, tree, f"web-{i}") for i in range(HOSTS)] if OWN else [c.backup(0, tree, "web")] * HOSTS
    c.mesh.set_link(0, 3, mbit=400, rtt_ms=20)
    hosts = [c.mesh.spawn(3, ["bash", "-o", "pipefail", "-c", f"{PROGRAM} dump {snapshot}:{file} | sha256sum"], text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          env={**os.environ, "XDG_CACHE_HOME": str(c.work / f"cache{i}"), "MESHVAULT_PROFILE": str(c.work / f"profile{i}" if OWN else c.admin)})
             for i, snapshot in enumerate(snapshots)]
    time.sleep(8 * HOSTS / 30)
    if not CONTROL:
        c.mesh.set_link(0, 3, mbit=MBIT, rtt_ms=100)
    within(60, lambda: all(host.poll() is not None for host in hosts))
    connections = len(c.mesh.run(3, ["ss", "-Htn"]).splitlines())
    c.mesh.set_link(0, 3, mbit=500, rtt_ms=20)
    ends = [host.communicate(timeout=400) for host in hosts]
    failed = [(host.returncode, err.strip()) for host, (out, err) in zip(hosts, ends) if host.returncode or wanted not in out]
    note(*failed[:1])
    verdict(not failed, f"{len(failed)} of {HOSTS} dumps failed; {connections} connections were open after the minute")

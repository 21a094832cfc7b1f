#!/usr/bin/env python3
"""Hosts have backed up at s1 while it was cut off from s0. `restore-hosts` reaches both, and s1 goes down while it runs.
It must not call the older snapshots at s0 restored. In the control s1 stays up."""

import json
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, PROGRAM, cluster, random_tree, verdict  # noqa: E402

HOSTS = ["web-1", "web-2", "web-3"]

with cluster(sites=2) as c:
    ledger = c.work / "srv" / "ledger"
    ledger.parent.mkdir()
    ledger.write_text("monday")
    for host in HOSTS:
        c.backup(0, ledger.parent, host, "--wait-for", "all")
    c.mesh.partition(0, 1)
    ledger.write_text("tuesday")
    for host in HOSTS:
        c.backup(1, ledger.parent, host)
    # This host comes first, from s0, and takes long enough for the fault to fall within it.
    c.backup(0, random_tree(c.work / "many", files=20_000, size=100), "app")

    out = c.work / "out"
    command = [PROGRAM, "--profile", c.admin, "--json", "restore-hosts", "*", "--target", out, "--parallel", "1"]
    run = c.mesh.spawn(2, ["env", f"XDG_CACHE_HOME={c.work}/cache", *command], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    while not (out / "app").exists() and run.poll() is None:
        pass
    if not CONTROL:
        for node in c.nodes:
            c.running[1, node].kill()
    said, warned = run.communicate(timeout=100)
    print(said, warned, file=sys.stderr)
    summary = json.loads(said)
    old = [row["host"] for row in summary["hosts"] if row["host"] in HOSTS and row["state"] == "restored"
           and pathlib.Path(row["target"] + str(ledger)).read_text() != "tuesday"]
    verdict(not old, f"{len(old)} of {len(HOSTS)} hosts are called restored with the day before; exit {run.returncode}, "
            f"{len(warned.splitlines())} warnings, unreachable sites {summary['unreachable_sites']}")

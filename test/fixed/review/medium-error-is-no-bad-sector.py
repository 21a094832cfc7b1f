"""Each of three nodes has one unreadable sector, in different pages of one pack. The snapshot must restore.

The disks report a medium error, as real ones do. The control's report a general I/O error instead.
"""
import os
import signal
import subprocess
import time
from typing import Any
import sys, pathlib; sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *
import errno
import medium

with cluster(sites=1, start=False) as c:
    # Disks this small get no cache on flash, so the pack is as cold as an old one.
    disks = [medium.Disk(c.undo, c.work / f"disk{node}", 70, errno.EIO if CONTROL else errno.ENODATA) for node in c.nodes]
    for node, disk in enumerate(disks):
        c.options[0, node] = ["--disk", disk.path / "shards"]
    c.start()
    tree = random_tree(c.work / "tree", files=1, size=3_000_000)
    snapshot = c.backup(0, tree, "web")

    def volume(disk: medium.Disk) -> Any:
        return max(disk.path.rglob("*.vol"), key=os.path.getsize, default=None)

    until("every disk has its copy", lambda: all(volume(d) and volume(d).stat().st_size > 3_000_000 for d in disks))
    c.wait_healthy(0)
    c.kill_site(0, sig=signal.SIGTERM)
    copy = volume(disks[0]).read_bytes()
    for node, disk in enumerate(disks):
        at = (300 + 10 * node) * medium.PAGE + 100
        disk.spoil(copy[at:at + 32])
    probe = subprocess.run(["dd", f"if={volume(disks[0])}", "of=/dev/null", "bs=1M", "iflag=direct"], capture_output=True, text=True,
                           env={**os.environ, "LC_ALL": "C"})
    print(probe.stderr.splitlines()[0], file=sys.stderr)
    if ("Input/output error" if CONTROL else "No data available") not in probe.stderr:
        raise RuntimeError("this kernel's loop driver does not pass the error on")
    c.start_site(0)
    until("the site lists the snapshot", lambda: snapshot in c.listed(0))
    time.sleep(5)

    first = c.restores(0, snapshot, tree, timeout=130)
    check = c.call(0, "check", "--read-data", timeout=60)
    print(check.err[-400:], file=sys.stderr)
    mended = within(30, lambda: c.status(0).get("healthy"))
    verdict(first and mended, f"restored: {first}; check --read-data: exit {check.rc}; healthy 30 s later: {mended} {c.status(0).get('problems')}; "
            f"still listed: {snapshot in c.listed(0)}")

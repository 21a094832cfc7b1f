"""Another program fills two of a site's three disks. Its fourth node has no --disk. CONTROL: that node has one too."""

import sys; sys.dont_write_bytecode = True
import subprocess

from disks import *

with cluster(sites=1, nodes=4, trash="168h", start=False) as c:
    disks = [small_disk(c, f"disk{node}", 200) for node in range(4 if CONTROL else 3)]
    for node, disk in enumerate(disks):
        c.options[0, node] += ["--disk", disk]
    c.start()
    c.backup(0, random_tree(c.work / "tree", files=3, size=100_000), "web")
    for disk in disks[:2]:
        subprocess.run(["dd", "if=/dev/zero", f"of={disk.parent}/filler", "bs=1M"], capture_output=True)
    # The first of these use up the last pages of the copies' files.
    refused = any(c.call(0, "quota", "set", f"q{n}", "--host", f"h{n}{'x' * 40}", "--nightly", "1GB", timeout=45).rc for n in range(120))
    status = c.status(0)
    print(status["problems"], status["warnings"])
    verdict(not (refused and status["healthy"]), f"a change was not confirmed: {refused}; the site is healthy: {status['healthy']}")

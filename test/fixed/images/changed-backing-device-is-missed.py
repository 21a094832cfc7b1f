import os
import time
import sys; sys.dont_write_bytecode = True
from pathlib import Path
from common import *

with cluster(sites=1) as c:
    template, disk = c.work / "template.raw", c.work / "web.qcow2"
    template.write_bytes(os.urandom(256 * MIB))
    backing = template
    if not CONTROL:
        backing = Path(tool("losetup", "--find", "--show", template).strip())
        c.undo.callback(tool, "losetup", "--detach", backing)
    tool("qemu-img", "create", "-f", "qcow2", "-b", backing, "-F", "raw", disk)
    time.sleep(3)
    assert backup(c, "--qcow2", disk, "--as", "/vda.raw")[1]
    tool("qemu-io", "-f", "raw", "-c", f"write -P 17 {100 * MIB} 65536", backing)
    tool("qemu-img", "convert", "-f", "qcow2", "-O", "raw", disk, c.work / "now.raw")
    want = (c.work / "now.raw").read_bytes()
    nights = [backup(c, "--qcow2", disk, "--as", "/vda.raw")[1] for _ in range(3)]
    wrong = [differing(saved(c, snapshot, "/vda.raw"), want) for snapshot in nights if snapshot]
    verdict(not any(wrong), f"{len(wrong)} backups exited 0, and their snapshots differ from the disk in {wrong} blocks")

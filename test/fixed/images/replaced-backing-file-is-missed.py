"""A template is replaced by rename while its guest runs, and takes effect when that next starts. A backup runs in between.
CONTROL: none does."""
import os
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    template, patched, disk = c.work / "template.raw", c.work / "patched.raw", c.work / "web.qcow2"
    model = bytearray(os.urandom(256 * MIB))
    template.write_bytes(model)
    tool("qemu-img", "create", "-f", "qcow2", "-b", template, "-F", "raw", disk)
    qemu = Qemu(c, f"format=qcow2,file={disk}")
    assert qemu.backup()[1]
    model[100 * MIB:100 * MIB + 65536] = os.urandom(65536)
    patched.write_bytes(model)
    patched.rename(template)
    if not CONTROL:
        qemu.backup()
    qemu.quit()
    qemu = Qemu(c, f"format=qcow2,file={disk}")
    nights = [qemu.backup()[1] for _ in range(3)]
    assert any(nights)
    wrong = [differing(saved(c, snapshot, "/vda.raw"), model) for snapshot in nights if snapshot]
    verdict(not any(wrong), f"{len(wrong)} backups exited 0, and their snapshots differ from the disk in {wrong} blocks")

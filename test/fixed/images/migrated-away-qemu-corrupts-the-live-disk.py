"""Two hosts see one volume, here as two loop devices, and it holds a qcow2 disk. The guest is migrated. The nightly job runs
against the first QEMU, which is quit later. CONTROL: that job does not run."""
import os
import subprocess
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    volume, model, drives = c.work / "volume", bytearray(128 * MIB), []
    tool("qemu-img", "create", "-f", "qcow2", volume, len(model))
    os.truncate(volume, 160 * MIB)
    for _ in range(2):
        device = tool("losetup", "--find", "--show", volume).strip()
        c.undo.callback(tool, "losetup", "--detach", device)
        drives.append(f"format=qcow2,cache=none,file={device}")
    old = Qemu(c, drives[0])
    old.write(model, 0, 8 * MIB, 1)
    assert old.backup()[1]
    new = old.migrate(drives[1])
    new.write(model, 70 * MIB, MIB, 2)
    new.io("flush")
    code = None if CONTROL else old.backup()[0].rc
    new.write(model, 80 * MIB, MIB, 3)
    new.io("flush")
    old.quit()
    read = new.io(f"read -P 3 {80 * MIB} {MIB}")
    new.quit()
    check = subprocess.run(["qemu-img", "check", "-f", "qcow2", volume], capture_output=True, text=True)
    print(read, check.stdout, check.stderr)
    tool("qemu-img", "convert", "-f", "qcow2", "-O", "raw", volume, c.work / "now.raw")
    wrong = differing((c.work / "now.raw").read_bytes(), model)
    verdict(not wrong and "failed" not in read, f"the backup at the old QEMU exits {code}; the live disk has lost {wrong} blocks that the guest had flushed")

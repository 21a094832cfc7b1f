"""A job names its disk with --qemu-disk. An external snapshot is taken of that, and the guest writes on. CONTROL: none is taken."""
import os
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    system, data = c.work / "system.qcow2", c.work / "data.qcow2"
    new_disk(system, os.urandom(MIB))
    model = new_disk(data, os.urandom(8 * MIB))
    qemu = Qemu(c, f"format=qcow2,file={system}", "-blockdev", f"driver=qcow2,node-name=data,file.driver=file,file.filename={data}",
                "-device", "virtio-blk-pci,drive=data,id=vdb")
    assert qemu.backup("--qemu-disk", "data")[1]
    if not CONTROL:
        qemu.call("blockdev-snapshot-sync", {"node-name": "data", "snapshot-file": str(c.work / "top.qcow2"), "snapshot-node-name": "top"})
    wrong = []
    for night in range(3):
        qemu.call("human-monitor-command", {"command-line": f'qemu-io -d /machine/peripheral/vdb/virtio-backend "write -P 7 {night * MIB} {MIB}"'})
        assert qemu.log.read_text().count("wrote") == night + 1
        model[night * MIB:(night + 1) * MIB] = bytes([7]) * MIB
        if snapshot := qemu.backup("--qemu-disk", "data")[1]:
            wrong.append(differing(saved(c, snapshot, c.must(0, "ls", snapshot, as_json=False).strip()), model))
    print(c.call(0, "report", "--all", as_json=False).out)
    assert wrong or not CONTROL
    verdict(not any(wrong), f"{len(wrong)} backups exited 0, and their snapshots differ from the guest's disk in {wrong} blocks")

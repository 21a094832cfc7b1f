"""A guest's second disk comes from a qemu-storage-daemon over vhost-user. CONTROL: QEMU opens it itself."""
import os
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    system, data, link = c.work / "system.qcow2", c.work / "data.raw", c.work / "vhost"
    new_disk(system, os.urandom(MIB))
    data.write_bytes(os.urandom(MIB))
    second = ["-drive", f"if=virtio,id=vdb,format=raw,file={data}"]
    if not CONTROL:
        c.mesh.spawn(0, ["qemu-storage-daemon", "--blockdev", f"file,node-name=data,filename={data}",
                         "--export", f"vhost-user-blk,id=data,node-name=data,writable=on,addr.type=unix,addr.path={link}"])
        until("the daemon listens", link.exists)
        second = ["-object", "memory-backend-memfd,id=ram,size=32M,share=on", "-machine", "memory-backend=ram",
                  "-chardev", f"socket,id=link,path={link}", "-device", "vhost-user-blk-pci,chardev=link,id=vdb"]
    reply, snapshot = Qemu(c, f"format=qcow2,file={system}", *second).backup()
    if not CONTROL and ("vdb" in reply.err or "vhost" in reply.err):
        verdict(True, f"the operator is told: {reply.err.strip()}")
    assert snapshot
    has = c.must(0, "ls", snapshot, as_json=False).split()
    verdict(len(has) == 2, f"the guest has two writable disks; the backup exits 0 with no warning, and has {has}")

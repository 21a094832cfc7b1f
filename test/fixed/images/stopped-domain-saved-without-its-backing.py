import os
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    v = Libvirt(c)
    base, top = v.dir / "web.qcow2", v.dir / "top.qcow2"
    want = new_disk(base, os.urandom(16 * MIB))
    v.define(disk_xml(base))
    v.virsh("start", "web")
    # libvirt records the chain in the definition, whether or not the file's header has it.
    tool("qemu-img", "create", "-f", "qcow2", *(["-b", base, "-F", "qcow2"] if CONTROL else []), top, "16M")
    v.virsh("snapshot-create-as", "web", "--disk-only", "--no-metadata", "--reuse-external", "--diskspec", f"vda,file={top}")
    v.write(want, MIB, MIB, 0x11)
    v.virsh("destroy", "web", "--graceful")
    reply, stopped = v.backup()
    v.virsh("start", "web")
    assert saved(c, v.backup("--force")[1], "/vda.raw") == want, "the guest's disk is not what the script wrote"
    wrong = differing(saved(c, stopped, "/vda.raw"), want) if stopped else 0
    verdict(not wrong, f"the stopped domain's backup exited {reply.rc}, and {wrong} of 4096 blocks differ from what its guest sees")

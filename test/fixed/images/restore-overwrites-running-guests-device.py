import os
from pathlib import Path
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    want = new_disk(c.work / "volume", os.urandom(16 * MIB), "raw")
    device = tool("losetup", "--find", "--show", c.work / "volume").strip()
    was = os.stat(device)
    c.undo.callback(tool, "losetup", "--detach", device)
    c.undo.callback(os.chown, device, was.st_uid, was.st_gid)
    v = Libvirt(c, private_dev=not CONTROL)
    v.define(f'<disk type="block"><driver name="qemu" type="raw"/><source dev="{device}"/><target dev="vda"/></disk>')
    v.virsh("start", "web")
    snapshot = v.backup()[1]
    assert snapshot
    v.write(want, MIB, 4 * MIB, 0x11)
    v.io("flush")
    assert Path(device).read_bytes() == want
    reply = c.call(0, "image", "restore", f"{snapshot}:/vda.raw", "--target", device)
    print(reply, file=sys.stderr)
    assert "running" in v.virsh("domstate", "web")
    lost = differing(Path(device).read_bytes(), want)
    verdict(reply.rc != 0 and not lost, f"a restore onto the device of a running guest exited {reply.rc}, and overwrote {lost} blocks")

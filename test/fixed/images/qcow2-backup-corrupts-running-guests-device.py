"""A domain's qcow2 disk is a device, and so is backed up with --qcow2 while it is off. One night it is running, under libvirt's
default settings. CONTROL: the disk is a file."""
import os
import shutil
import subprocess
import sys; sys.dont_write_bytecode = True
from pathlib import Path
from common import *

with cluster(sites=1) as c:
    volume, model = c.work / "volume", bytearray(128 * MIB)
    tool("qemu-img", "create", "-f", "qcow2", volume, len(model))
    volume.chmod(0o666)
    disk, xml = volume, disk_xml(volume)
    if not CONTROL:
        os.truncate(volume, 160 * MIB)
        disk = Path(tool("losetup", "--find", "--show", volume).strip())
        c.undo.callback(tool, "losetup", "--detach", disk)
        xml = f'<disk type="block"><driver name="qemu" type="qcow2"/><source dev="{disk}"/><target dev="vda"/></disk>'
    libvirt = Libvirt(c, private_dev=True)
    libvirt.define(xml)
    assert backup(c, "--qcow2", disk, "--as", "/vda.raw")[1]
    libvirt.virsh("start", "web")
    libvirt.write(model, 0, 8 * MIB, 1)
    libvirt.io("flush")
    code = backup(c, "--qcow2", disk, "--as", "/vda.raw")[0].rc
    libvirt.write(model, 8 * MIB, 8 * MIB, 2)
    libvirt.io("flush")
    shutil.copy(volume, c.work / "copy")  # as a power cut would leave it
    opened = subprocess.run(["qemu-img", "convert", "-f", "qcow2", "-O", "raw", c.work / "copy", c.work / "now.raw"], capture_output=True, text=True)
    if opened.returncode:
        verdict(False, f"the backup exits {code}, and after the guest's next write its disk no longer opens: {opened.stderr.split(': ')[-1].strip()}")
    wrong = differing((c.work / "now.raw").read_bytes(), model)
    verdict(not wrong and code != 0, f"the backup of a disk in use exits {code}; the disk has lost {wrong} blocks that the guest had flushed")

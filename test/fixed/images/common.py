"""A libvirtd and QEMUs of a script's own. Needs qemu-system-x86, qemu-utils, libvirt-daemon and libvirt-clients."""
import contextlib
import json
import os
import subprocess
import time
from pathlib import Path
from typing import Any
import sys, pathlib; sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *
import socket

MIB = 1 << 20
# It has namespaces of its own, so its guests end with it.
LIBVIRTD = r"""
mount -t proc proc /proc
for dir in /run /var/lib /var/log /var/cache /etc/libvirt /sys/fs/cgroup; do mount -t tmpfs -o mode=755 none $dir; done
{ cat /etc/passwd; echo libvirt-qemu:x:64055:64055::/:/bin/false; } >/run/passwd
{ cat /etc/group; echo libvirt-qemu:x:64055:; } >/run/group
mount --bind /run/passwd /etc/passwd
mount --bind /run/group /etc/group
printf '%s\n' "unix_sock_dir=\"$1\"" 'auth_unix_rw="none"' >/etc/libvirt/libvirtd.conf
printf '%s\n' 'stdio_handler="file"' 'security_driver="none"' 'cgroup_controllers=[]' "$2" 'remember_owner=0' 'max_core=0' >/etc/libvirt/qemu.conf
libvirtd
"""


def tool(*argv: object) -> str:
    done = subprocess.run(list(map(str, argv)), capture_output=True, text=True, timeout=120)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, argv))}: {done.stderr}")
    return done.stdout


def new_disk(path: Path, data: bytes, format: str = "qcow2") -> bytearray:
    plain = path.with_name(path.name + ".plain")
    plain.write_bytes(data)
    tool("qemu-img", "convert", "-f", "raw", "-O", format, plain, path)
    plain.unlink()
    return bytearray(data)


def saved(c: Cluster, snapshot: str, path: str) -> bytes:
    out = c.work / "saved.raw"
    c.must(0, "image", "restore", f"{snapshot}:{path}", "--target", out)
    data = out.read_bytes()
    out.unlink()
    return data


def differing(a: bytes | bytearray, b: bytes | bytearray) -> int:
    """How many blocks of 4 KiB differ."""
    return sum(a[i:i + 4096] != b[i:i + 4096] for i in range(0, max(len(a), len(b)), 4096))


def backup(c: Cluster, *args: object, **more: Any) -> tuple[Reply, Any]:
    """The reply, and the snapshot's ID if there is one."""
    reply = c.call(0, "backup", "--host", "kvm1", "--dataset", "web", *args, **more)
    print(f"backup: exit {reply.rc}: {reply.err.strip()[-600:]}", file=sys.stderr)
    return reply, None if reply.rc else json.loads(reply.out.splitlines()[-1])["id"]


class Libvirt:
    """Runs the domain web. private_dev leaves libvirt's default in force, by which each QEMU has a /dev of its own."""

    def __init__(self, c: Cluster, private_dev: bool = False) -> None:
        self.c, self.dir, self.scratch = c, c.work / "vm", c.work / "s"
        for folder in (self.dir, self.scratch):
            folder.mkdir()
            folder.chmod(0o777)
        os.environ["LIBVIRT_DEFAULT_URI"] = f"qemu:///system?socket={self.dir}/libvirt-sock"
        daemon = subprocess.Popen(["unshare", "--pid", "--net", "--mount", "--kill-child", "sh", "-ec", LIBVIRTD, "sh", self.dir,
                                   "" if private_dev else "namespaces=[]"], stdout=subprocess.DEVNULL, stderr=open(c.work / "libvirtd.log", "w"))
        c.undo.callback(time.sleep, 1)
        c.undo.callback(daemon.wait)
        c.undo.callback(daemon.kill)
        until("libvirtd listens", (self.dir / "libvirt-sock").exists)

    def virsh(self, *args: object) -> str:
        return tool("virsh", "--quiet", *args)

    def define(self, devices: str, boot: str = "", memory: int = 32) -> None:
        (self.dir / "web.xml").write_text(f'<domain type="qemu"><name>web</name><memory unit="MiB">{memory}</memory><features><acpi/></features>'
                                          f'<os><type arch="x86_64">hvm</type>{boot}</os><devices>{devices}</devices></domain>')
        self.virsh("define", self.dir / "web.xml")

    def io(self, command: str) -> None:
        """Sends a request through the guest's first disk."""
        self.virsh("qemu-monitor-command", "web", "--hmp", f'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "{command}"')

    def write(self, model: bytearray, at: int, length: int, value: int) -> None:
        self.io(f"write -P {value} {at} {length}")
        model[at:at + length] = bytes([value]) * length

    def backup(self, *args: object, **more: Any) -> tuple[Reply, Any]:
        return backup(self.c, "--libvirt", "web", "--scratch", self.scratch, *args, **more)


def disk_xml(file: Path, more: str = "", target: str = "vda") -> str:
    return f'<disk type="file"><driver name="qemu" type="qcow2"/><source file="{file}"/>{more}<target dev="{target}"/></disk>'


class Qemu:
    """A QEMU with the drive vda, a monitor for backups and one for the script."""

    def __init__(self, c: Cluster, drive: str, *more: object, name: str = "web") -> None:
        self.c, self.monitor, self.log, own = c, c.work / f"{name}.qmp", c.work / f"{name}.log", c.work / f"{name}.own"
        self.scratch = c.work / "s"
        self.scratch.mkdir(exist_ok=True)
        self.process = c.mesh.spawn(0, ["stdbuf", "-oL", "qemu-system-x86_64", "-nodefaults", "-display", "none", "-m", "32", "-drive", f"if=virtio,id=vda,{drive}",
                                        "-qmp", f"unix:{self.monitor},server=on,wait=off", "-qmp", f"unix:{own},server=on,wait=off", *more],
                                    stdin=subprocess.DEVNULL, stdout=open(self.log, "a"), stderr=subprocess.STDOUT)
        conn = socket.socket(socket.AF_UNIX)
        until("QEMU listens", lambda: conn.connect_ex(str(own)) == 0, 30)
        conn.settimeout(100)
        self.wire = conn.makefile("rw")
        self.call("qmp_capabilities")

    def call(self, command: str, arguments: object = {}) -> Any:
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.wire, flush=True)
        for line in self.wire:
            if "error" in (reply := json.loads(line)):
                raise RuntimeError(f"{command}: {reply['error']}")
            if "return" in reply:
                return reply["return"]
        raise ConnectionError(f"QEMU has ended: {self.log.read_text()[-400:]}")

    def io(self, command: str) -> Any:
        """Sends a request through the guest's disk, and returns what QEMU says."""
        before = len(self.log.read_text())
        return self.call("human-monitor-command", {"command-line": f'qemu-io vda "{command}"'}) + self.log.read_text()[before:]

    def write(self, model: bytearray, at: int, length: int, value: int) -> None:
        said = self.io(f"write -P {value} {at} {length}")
        assert "wrote" in said, said
        model[at:at + length] = bytes([value]) * length

    def backup(self, *args: object, **more: Any) -> tuple[Reply, Any]:
        return backup(self.c, "--qemu", self.monitor, "--scratch", self.scratch, *args, **more)

    def migrate(self, drive: str) -> "Qemu":
        """Moves the guest to a second QEMU, which it returns. As always, the first stays until it is told to quit."""
        uri = f"unix:{self.c.work}/migration"
        other = Qemu(self.c, drive, "-incoming", uri, name="moved")
        self.call("migrate", {"uri": uri})
        until("the guest has moved", lambda: other.call("query-status")["running"] and self.call("query-status")["status"] == "postmigrate", 60)
        return other

    def quit(self) -> None:
        with contextlib.suppress(ConnectionError):
            self.call("quit")
        self.process.wait(60)

"""An ext4 file system on a loop device whose sectors can be made unreadable, with a chosen status of the block layer."""

import contextlib
import ctypes
import multiprocessing
import os
import struct
import subprocess
from pathlib import Path
from typing import Any

GETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC, FLUSH, INIT, INTERRUPT = 3, 14, 15, 16, 17, 18, 20, 25, 26, 36
ENOSYS, DIRECT_IO, PAGE = 38, 1, 4096


def _serve(channel: int, image: int, bad: Any, error: int) -> None:
    """Serves the image as one FUSE file. Reading the page at bad fails until it is written, as with a real sector."""
    size = os.fstat(image).st_size
    for inherited in set(map(int, os.listdir("/proc/self/fd"))) - {channel, image}:
        with contextlib.suppress(OSError):
            os.close(inherited)
    while True:
        try:
            request = os.read(channel, (1 << 20) + PAGE)
        except OSError:
            return
        _, op, unique = struct.unpack_from("IIQ", request)
        body, reply, failure = request[40:], b"", 0
        if op == INIT:
            reply = struct.pack("IIIIHHI", 7, 31, 0, 1 << 5, 16, 12, 128 << 10).ljust(64, b"\0")
        elif op == GETATTR:
            reply = struct.pack("QII6Q10I", 3600, 0, 0, 1, size, size // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, PAGE, 0)
        elif op == OPEN:
            reply = struct.pack("QII", 0, DIRECT_IO, 0)
        elif op == STATFS:
            reply = bytes(80)
        elif op in (READ, WRITE):
            _, offset, length = struct.unpack_from("QQI", body)
            hit = offset < bad.value + PAGE and bad.value < offset + length
            if op == WRITE:
                reply = struct.pack("II", os.pwrite(image, body[40:40 + length], offset), 0)
                bad.value = -PAGE if hit else bad.value
            elif hit:
                failure = error
            else:
                reply = os.pread(image, length, offset)
        elif op == INTERRUPT:
            continue
        elif op not in (RELEASE, FSYNC, FLUSH):
            failure = ENOSYS
        with contextlib.suppress(FileNotFoundError):
            os.write(channel, struct.pack("IiQ", 16 + len(reply), -failure, unique) + reply)


class Disk:
    """The loop driver turns the error of its file into a status: ENODATA into BLK_STS_MEDIUM, EIO into BLK_STS_IOERR."""

    def __init__(self, undo: contextlib.ExitStack, path: Path, megabytes: int, error: int) -> None:
        self.path, self.image, self.device = path, path.with_suffix(".image"), path.with_suffix(".device")
        self.bad = multiprocessing.RawValue("q", -PAGE)
        path.mkdir()
        self.device.touch()
        subprocess.run(["mkfs.ext4", "-q", "-b", str(PAGE), self.image, f"{megabytes}M"], check=True, stdout=subprocess.DEVNULL)
        channel, image = os.open("/dev/fuse", os.O_RDWR), os.open(self.image, os.O_RDWR)
        options = f"fd={channel},rootmode=100600,user_id=0,group_id=0".encode()
        if ctypes.CDLL(None).mount(b"medium", bytes(self.device), b"fuse", 0, options):
            raise RuntimeError("can't mount FUSE")
        server = multiprocessing.get_context("fork").Process(target=_serve, args=(channel, image, self.bad, error), daemon=True)
        server.start()
        os.close(channel)
        os.close(image)
        undo.callback(server.kill)
        undo.callback(subprocess.call, ["umount", "-l", self.device])
        undo.callback(subprocess.call, ["umount", path])
        self.mount()

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop", self.device, self.path], check=True)
        loop = subprocess.check_output(["findmnt", "-no", "SOURCE", self.path], text=True).strip()
        subprocess.run(["losetup", "--direct-io=on", loop], check=True)  # Otherwise it reports every error as EIO.

    def spoil(self, content: bytes) -> None:
        """Makes the page unreadable that holds these bytes, and empties the kernel's cache of this disk."""
        subprocess.run(["umount", self.path], check=True)
        self.bad.value = self.image.read_bytes().index(content) // PAGE * PAGE
        self.mount()

import os
import signal
import subprocess
from typing import Any
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    image, sock = c.work / "vda.img", c.work / "vda.sock"
    want = new_disk(image, os.urandom(16 * MIB), "raw")
    snapshot = c.backup(0, image, "kvm1")

    def serve() -> Any:
        server = c.mesh.spawn(0, [PROGRAM, "--site", "s0", "image", "serve", f"{snapshot}:{image}", "--socket", sock, "--overlay", c.work / "overlay"],
                              env={**os.environ, "MESHVAULT_PROFILE": str(c.admin), "XDG_CACHE_HOME": str(c.work / "cache")}, stdout=subprocess.PIPE, text=True)
        assert server.stdout and "ready" in server.stdout.readline()
        return server

    server = serve()
    # -S keeps the disk's write cache on, as Linux has it. The BIOS would turn it off.
    q = Qemu(c, f"format=raw,file=nbd+unix:///?socket={sock},file.reconnect-delay=60", "-S")
    q.write(want, MIB, MIB, 0x11)
    c.mesh.stop(server, signal.SIGTERM if CONTROL else signal.SIGKILL)
    server = serve()  # QEMU connects again by itself.
    said = q.io(f"write -P 34 {8 * MIB} 4096") + q.io("flush")
    print(said, file=sys.stderr)
    if "failed" in said:
        verdict(True, "the guest was told of an error")
    kept = [q.io(f"read -P {value} {at} {length}") for value, at, length in ((0x11, MIB, MIB), (34, 8 * MIB, 4096))]
    print(kept, file=sys.stderr)
    assert "failed" not in kept[1]
    verdict("failed" not in kept[0], "the guest wrote, wrote and flushed without an error, and its first write is " + ("gone" if "failed" in kept[0] else "there"))

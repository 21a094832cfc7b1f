"""Each node's data folder is on flash of its own, which is 98% full. Does status say so before the site stops? CONTROL: the flash is nearly empty, and status must not warn."""
import sys; sys.dont_write_bytecode = True
import shutil
import time
from disks import *

MIB = 1 << 20

with cluster(sites=1, start=False) as c:
    for node in c.nodes:
        flash = c.data(0, node)
        flash.mkdir(parents=True)
        sh("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", flash)
        c.undo.callback(sh, "umount", flash)
        c.options[0, node] = ["--disk", c.work / f"disk{node}"]
    c.start()
    c.backup(0, random_tree(c.work / "tree", files=4, size=100_000), "web")

    def fill() -> None:
        """Stands for an index and a catalog that have grown, or for the machine's logs."""
        for node in () if CONTROL else c.nodes:
            with open(c.data(0, node) / "grown", "ab") as f:
                f.write(bytes(max(shutil.disk_usage(c.data(0, node)).free - 4 * MIB, 0)))

    for _ in range(10):  # The nodes give up their cache of shards meanwhile.
        fill()
        time.sleep(1)

    def said() -> list[str]:
        status = c.status(0)
        if not status:
            raise RuntimeError("status does not answer")
        return [line for line in status["problems"] + status["warnings"] if "data folder" in line]

    warned = within(10 if CONTROL else 75, said)
    use = shutil.disk_usage(c.data(0, 0))
    shown = c.status(0)["nodes"][0].get("data_folder_free_bytes", 0) // MIB
    verdict(warned != CONTROL, f"the data folders have {use.free // MIB} of {use.total // MIB} MiB free; status shows {shown} MiB, "
            f"healthy: {c.status(0)['healthy']}, and says {said() or 'nothing'}")

"""`image restore` writes a sparse disk of 30 GiB that has a block of data in each MiB. In the control, `restore` writes it."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, verdict  # noqa: E402
from memory import peak_megabytes, tmpfs  # noqa: E402

with cluster(sites=1) as c:
    folder = tmpfs(c, "images", "400m")  # So many scattered blocks take long on a busy disk.
    image = folder / "disk.img"
    with open(image, "wb") as file:
        for mib in range(30_000):
            file.seek(mib << 20)
            file.write(os.urandom(50))
    snapshot = c.backup(0, image, "web")
    command = ["restore"] if CONTROL else ["image", "restore"]
    used = peak_megabytes(c, *command, f"{snapshot}:{image}", "--target", folder / "restored")
    verdict(used < 256, f"it took {used} MB")

"""A restore has 700,000 files with further hard links, as in a store of mail. TMPDIR is full. In the control, it has room."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, verdict  # noqa: E402
from memory import peak_megabytes, tmpfs  # noqa: E402

with cluster(sites=1) as c:
    mail, temporary = tmpfs(c, "mail", "1m"), tmpfs(c, "temporary", "1g" if CONTROL else "4k")
    (temporary / "other").write_bytes(bytes(4096))
    for name in "saved", "elsewhere":
        (mail / name).mkdir()
    for i in range(700_000):
        name = f"{i:07}.M{i * 7919}.mail.example.org,S=0:2,S"
        os.mknod(f"{mail}/saved/{name}")
        os.link(f"{mail}/saved/{name}", f"{mail}/elsewhere/{name}")
    snapshot = c.backup(0, mail / "saved", "mail")
    used = peak_megabytes(c, "restore", snapshot, "--target", mail / "restored", TMPDIR=str(temporary))
    verdict(used < 256, f"it took {used} MB")

"""A job saves `SNAPSHOT/*/data`, mapped to the live folder, where one of the folders that the wildcard stands for is another disk.

In the control, it saves `SNAPSHOT/*`.
"""

import shutil
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, random_tree, verdict  # noqa: E402
from common import Host, mount_disk  # noqa: E402
from helpers import show  # noqa: E402

with cluster(sites=1) as c:
    host, live, frozen = Host(c, "web-1").start(), c.work / "srv", c.work / "nightly"
    mount_disk(c, c.work / "srv.img", live)
    random_tree(live / "shop" / "data", 3, 1000)
    (live / "books").mkdir()
    subprocess.run(["fsfreeze", "--freeze", live], check=True)
    try:
        shutil.copy(c.work / "srv.img", c.work / "snapshot.img")
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", live], check=True)
    mount_disk(c, c.work / "snapshot.img", frozen, "ro")
    mount_disk(c, c.work / "books.img", live / "books")
    random_tree(live / "books" / "data", 3, 1000)
    c.must(0, "job", "set", "srv", "--host", "web-*", "--path", f"{frozen}/*" if CONTROL else f"{frozen}/*/data", "--map-path", f"{frozen}={live}")
    assert host.run("srv").rc == 0
    partial = "partial" in show(c, 0, "runs").out
    verdict(partial, f"the run lacks srv/books/data, and is partial: {partial}")

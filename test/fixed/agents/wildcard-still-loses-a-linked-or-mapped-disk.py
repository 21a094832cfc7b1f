"""Two jobs with wildcards each find a small disk: `srv/*/` through a symlink, and `mnt/*/data` under --map-path.
The disk is then not mounted for three runs, under --keep-last 2.

In the control, the same jobs name their paths without wildcards.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, random_tree, verdict  # noqa: E402
from common import Host, mount_disk  # noqa: E402
from helpers import show  # noqa: E402

with cluster(sites=1) as c:
    host, srv, mnt = Host(c, "web-1").start(), c.work / "srv", c.work / "mnt"
    mount_disk(c, c.work / "small.img", mnt / "small")
    random_tree(mnt / "large" / "data", 20, 1000)
    random_tree(srv / "large", 20, 1000)
    (mnt / "small" / "data").mkdir()
    (srv / "small").symlink_to(mnt / "small" / "data")
    names = ["large", "small"] if CONTROL else ["*"]
    c.must(0, "job", "set", "linked", "--host", "web-*", *[f"--path={srv}/{name}/" for name in names])
    c.must(0, "job", "set", "mapped", "--host", "web-*", *[f"--path={mnt}/{name}/data" for name in names], "--map-path", f"{mnt}=/data")

    def has_ledger(job: str) -> bool:
        return "/ledger" in c.call(0, "find", "ledger", "--host", "web-1", "--dataset", job, as_json=False).out

    assert host.run("linked").rc == host.run("mapped").rc == 0  # The floor keeps the week's first.
    (mnt / "small" / "data" / "ledger").write_text("the only copy")
    for job in ("linked", "mapped"):
        assert host.run(job).rc == 0 and has_ledger(job)
    subprocess.run(["umount", mnt / "small"], check=True)
    for job in ("linked", "mapped") * 3:
        host.run(job)
    c.must(0, "policy", "set", "short", "--host", "web-*", "--keep-last", "2")
    time.sleep(11)  # The site compares each snapshot with the last.
    show(c, 0, "policy", "apply")
    partial = "partial" in show(c, 0, "runs").out
    show(c, 0, "report")
    kept = {job: has_ledger(job) for job in ("linked", "mapped")}
    verdict(all(kept.values()), f"some run is partial: {partial}; a snapshot still has the small disk's file: {kept}")

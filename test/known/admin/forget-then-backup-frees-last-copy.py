"""An operator forgets a job's newest backup and runs it again. In between, a full site frees its last copy of the job.

The other site is then lost. The control runs the backup again first, and forgets the old one afterwards.
"""

import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, random_tree, remove, until, verdict, within  # noqa: E402

with cluster(sites=2, start=False) as c:
    for node in c.nodes:
        c.data(1, node).mkdir(parents=True)
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=100M", "none", c.data(1, node)])
        c.undo.callback(subprocess.check_call, ["umount", c.data(1, node)])
    c.start()
    tree = c.work / "tree"

    def night(files: int, *args: str) -> str:
        return c.backup(0, random_tree(tree, files, 100_000), "web", *args)

    def waits_in_trash() -> bool:
        c.call(0, "policy", "apply")
        return "its successor is not listed here" in c.call(1, "trash", as_json=False).out

    night(1, "--wait-for", "all")  # The floor keeps a job's first.
    last_copy = night(30, "--wait-for", "all")
    c.must(0, "policy", "set", "web", "--host", "web", "--keep-last", "1", "--force")
    for i in range(6):
        c.backup(0, random_tree(c.work / "big", 10, 1_000_000), f"big{i}")
        remove(c.work / "big")
    until("s1 is full", lambda: "Waiting for room" in c.call(1, "status", as_json=False).out)
    unwanted = night(300)  # It does not fit at s1.
    until("s1 keeps its last copy in the trash", waits_in_trash)
    if CONTROL:
        night(2)
    c.must(0, "forget", unwanted)
    within(15, lambda: not waits_in_trash())
    if not CONTROL:
        again = night(2)
        within(20, lambda: again in c.listed(1))
    c.kill_site(0, wipe=True)
    restore = c.call(1, "restore", last_copy, "--target", c.work / "restored")
    left = [s["snapshot"]["files"] if "snapshot" in s else s["files"] for s in c.must(1, "snapshots", "--host", "web")]
    verdict(restore.rc == 0 or max(left) >= 31,
            f"a restore of s1's last copy, with 31 files, exits {restore.rc}; s1 lists snapshots with {left} files")

"""Read from a full site's disks, "the newest that can be had" is a job's first backup, although its last copy is whole there.

The control sets no policy, so that copy is not in the trash.
"""

import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, random_tree, remove, until, verdict  # noqa: E402

with cluster(sites=2, start=False) as c:
    disks: list[object] = ["--kit", c.kit]
    for node in c.nodes:
        disk = c.work / f"disk{node}"
        disk.mkdir()
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=100M", "none", disk])
        c.undo.callback(subprocess.check_call, ["umount", disk])
        c.options[1, node] += ["--disk", disk]
        disks += ["--from", disk]
    c.start()

    def night(files: int, *args: str) -> str:
        return c.backup(0, random_tree(c.work / "tree", files, 100_000), "web", *args)

    def waits_in_trash() -> bool:
        c.call(0, "policy", "apply")
        return "its successor is not listed here" in c.call(1, "trash", as_json=False).out

    night(1, "--wait-for", "all")  # The floor keeps a job's first.
    last_copy = night(30, "--wait-for", "all")
    for i in range(6):
        c.backup(0, random_tree(c.work / "big", 10, 1_000_000), f"big{i}")
        remove(c.work / "big")
    until("s1 is full", lambda: "Waiting for room" in c.call(1, "status", as_json=False).out)
    night(300)  # It does not fit at s1.
    if not CONTROL:
        c.must(0, "policy", "set", "web", "--host", "web", "--keep-last", "1", "--force")
        until("s1 keeps its last copy in the trash", waits_in_trash)
    c.backup(1, random_tree(c.work / "small", 1, 10), "small")  # This brings the disks' catalog up to date.
    c.kill_site(0, wipe=True)
    c.kill_site(1)
    c.must(1, "restore", last_copy, "--target", c.work / "by-id", *disks, site=None)
    latest = c.call(1, "restore", "latest", "--host", "web", "--target", c.work / "latest", *disks, site=None, as_json=False)
    verdict(last_copy[:8] in latest.err, f"{last_copy[:8]} restores from the disks, and latest says: {latest.err.splitlines()[0]}")

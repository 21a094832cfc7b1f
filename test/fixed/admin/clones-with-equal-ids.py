"""A machine is copied with its machine ID and its cache, and both back up. Another is only rolled back. CONTROL: there is no copy."""

import shutil
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, random_tree, verdict  # noqa: E402

with cluster(sites=1, trash="1h") as c:
    tree = random_tree(c.work / "tree", files=20, size=1000)

    def night(host: str, cache: str) -> str:
        return c.backup(0, tree, host, cache=cache)

    def copy_cache(source: str, target: str) -> None:
        shutil.copytree(c.work / "cache" / source, c.work / "cache" / target)

    c.must(0, "policy", "set", "p", "--host", "*", "--keep-last", "2")
    for host in ("cloned", "rolled-back"):
        night(host, host)
        copy_cache(host, host + "-copy")
    originals = [night("cloned", "cloned") for _ in range(2)]
    for _ in range(0 if CONTROL else 3):
        night("cloned", "cloned-copy")
    c.must(0, "policy", "apply")
    if not set(originals) <= c.listed(0):
        verdict(False, "the clone's first backups have expired the original's")

    for cache in ("cloned", "cloned" if CONTROL else "cloned-copy") * 3:
        night("cloned", cache)
    for cache in ("rolled-back", "rolled-back-copy", "rolled-back-copy", "new", "rolled-back-copy", "new"):
        night("rolled-back", cache)
    split = [row["host"] for row in c.must(0, "report", "--all")["datasets"] if "two_machines" in row["findings"]]
    verdict(split == ([] if CONTROL else ["cloned"]), f"report has two_machines for {split}")

"""A backup runs while ransomware has encrypted half of the files. CONTROL: it encrypts them all between two backups."""

import os
from pathlib import Path
import sys; sys.dont_write_bytecode = True
from common import *


def nights(c: Cluster, tree: Path, count: int) -> list[str]:
    ids = []
    for _ in range(count):
        (tree / "diary").write_text(os.urandom(100).hex())
        ids.append(c.backup(0, tree, "web"))
    return ids


def encrypt(files: list[Path]) -> None:
    for file in files:
        file.write_bytes(os.urandom(file.stat().st_size))


with cluster(sites=1, trash="168h") as c:
    tree = c.work / "tree"
    tree.mkdir()
    files = [tree / f"doc{i}.txt" for i in range(20)]
    for file in files:
        file.write_text(os.urandom(200_000).hex())
    good = nights(c, tree, 10)
    encrypt(files if CONTROL else files[:10])
    bad = nights(c, tree, 1)
    encrypt([] if CONTROL else files[10:])
    bad += nights(c, tree, 3)
    flagged = sum(bool(s.get("rewritten")) for s in c.must(0, "snapshots") if s["id"] in bad)
    findings = c.must(0, "report", "--all")["datasets"][0]["findings"]
    c.must(0, "policy", "set", "all", "--host", "*", "--keep-last", "3")
    until("the policy is applied", lambda: c.call(0, "policy", "apply").rc == 0, 60)
    kept = c.listed(0)
    verdict(good[-1] in kept, f"{flagged} of {len(bad)} backups since the attack are flagged, report {findings}; --keep-last 3 kept "
                              f"{len(kept & set(good))} of {len(good)} good snapshots and {len(kept & set(bad))} ruined ones")

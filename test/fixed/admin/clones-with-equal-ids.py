"""Machines are copied with their machine ID and their cache, and all back up. Others are only rolled back, or get a second cache.

CONTROL: no machine is copied.
"""

import shutil
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, random_tree, verdict  # noqa: E402

with cluster(sites=1, trash="1h") as c:
    tree = random_tree(c.work / "tree", files=20, size=1000)
    caches = c.work / "cache"

    def night(host: str, machine: str = "original", folder: str = "home") -> str:
        """Every machine has its cache at the same path."""
        (tree / "who").write_text(machine)
        own = caches / f"{host}-{machine}"
        own.mkdir(parents=True, exist_ok=True)
        own.rename(caches / folder)
        snapshot = c.backup(0, tree, host, cache=folder)
        (caches / folder).rename(own)
        return snapshot

    def copy(host: str, machine: str) -> None:
        shutil.copytree(caches / f"{host}-original", caches / f"{host}-{machine}")

    def machine_of(snapshot: str) -> str:
        return str(next(s.get("machine") for s in c.must(0, "snapshots") if s["id"] == snapshot))

    def latest_of(host: str, snapshot: str) -> str:
        return c.call(0, "dump", "latest", tree / "who", "--host", host, "--machine", machine_of(snapshot), as_json=False).out

    def split() -> list[str]:
        return sorted(row["host"] for row in c.must(0, "report", "--all")["datasets"] if "two_machines" in row["findings"])

    def demand(holds: object, otherwise: str) -> None:
        if not holds:
            verdict(False, otherwise)

    for host, second in (("rolled-back", "home"), ("two-caches", "service")):
        night(host)
        copy(host, "copy")
        for _ in range(3):
            night(host)
            if second == "service":
                night(host, "copy", second)
        for machine in ("copy", "copy", "emptied", "copy", "emptied"):
            night(host, machine, second)
    demand(split() == [], f"report has two_machines for {split()}")
    if CONTROL:
        verdict(True, "no single machine counts as two")

    c.must(0, "policy", "set", "p", "--host", "late", "--keep-last", "2", "--force")
    night("late")
    copy("late", "clone")
    originals = [night("late") for _ in range(2)]
    for _ in range(3):
        night("late", "clone")
    c.must(0, "policy", "apply")
    demand(set(originals) <= c.listed(0), "the clone's first backups have expired the original's")
    last = [night("late", machine) for machine in ("original", "clone", "original")][-1]
    shutil.rmtree(caches / "late-clone")
    for _ in range(2):
        night("late", "clone")
    c.must(0, "policy", "apply")
    demand(last in c.listed(0) and latest_of("late", last) == "original", "a clone that has lost its cache passes for the original")

    night("many")
    clones = [f"clone-{i}" for i in range(34)]
    for clone in clones:
        copy("many", clone)
    last = [night("many", machine) for machine in ["original", *clones] * 2 + ["original", clones[0]]][-2]
    demand(latest_of("many", last) == "original", "one of many clones passes for the original")

    past = {night("early") for _ in range(3)}
    copy("early", "clone")
    last = [night("early", machine) for machine in ("clone", "original") * 2 + ("clone",)][-1]
    demand(split() == ["early", "late", "many"], f"report has two_machines for {split()}")
    c.must(0, "forget", *(s["id"] for s in c.must(0, "snapshots", "--host", "early", "--machine", machine_of(last))))
    demand(past <= c.listed(0), "forgetting the snapshots of a clone that ran first takes the original's past")
    verdict(split() == ["late", "many"], f"once one clone is forgotten, report has two_machines for {split()}")

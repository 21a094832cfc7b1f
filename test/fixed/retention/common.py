"""What the scripts of this folder share, on top of lib/case.py."""

import json
import os
from pathlib import Path
from typing import Any, NoReturn
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *

WEEK = "168h"


def documents(path: Path, files: int = 12, size: int = 400_000) -> Path:
    """A folder of text files, which compress."""
    path.mkdir(parents=True, exist_ok=True)
    for i in range(files):
        (path / f"doc{i}.txt").write_text(os.urandom(size // 2).hex())
    return path


def edit(path: Path) -> None:
    """An ordinary day's work."""
    (path / "diary.txt").write_text(os.urandom(100).hex())


def encrypt(path: Path) -> None:
    """What ransomware leaves: the same names and sizes, and none of the content."""
    for file in path.rglob("*.txt"):
        file.write_bytes(os.urandom(file.stat().st_size))


def snapshot(c: Cluster, site: int, id: str) -> Any:
    return next(s for s in c.must(site, "snapshots") if s["id"] == id)


def flags(c: Cluster, site: int, id: str) -> list[str]:
    s = snapshot(c, site, id)
    return [flag for flag in ("shrunken", "rewritten", "omitted") if s.get(flag)]


def findings(c: Cluster, site: int, host: str, dataset: str = "default") -> list[str]:
    return next(row["findings"] for row in c.must(site, "report", "--all")["datasets"]
                if (row["host"], row.get("dataset")) == (host, dataset))


def set_policy(c: Cluster, *rules: object, site: int = 0) -> None:
    c.must(site, "policy", "set", "fleet", "--host", "*", *rules)


def apply_policy(c: Cluster, site: int = 0) -> None:
    until("the policy is applied", lambda: c.call(site, "policy", "apply").rc == 0, 60)


def nights(c: Cluster, count: int, tree: Path, host: str, *args: object, site: int = 0, **more: Any) -> list[str]:
    """Some nightly backups, each after a small edit. Returns their IDs."""
    ids = []
    for _ in range(count):
        edit(tree)
        reply = c.call(site, "backup", "-q", tree, "--host", host, *args, cache=host, **more)
        if reply.rc not in (0, 3):
            raise RuntimeError(f"backup: exit {reply.rc}\n{reply.err[-2000:]}")
        ids.append(json.loads(reply.out.splitlines()[-1])["id"])
    return ids


def judge_guard(c: Cluster, good: list[str], bad: list[str], host: str, what: str) -> NoReturn:
    """Applies --keep-last 3, and ends the script by whether the last good snapshot has stayed."""
    flagged, reported = flags(c, 0, bad[0]), findings(c, 0, host)
    set_policy(c, "--keep-last", "3")
    apply_policy(c)
    kept = c.listed(0)
    verdict(good[-1] in kept, f"{what}: flags {flagged}, report {reported}; --keep-last 3 kept "
                              f"{len(kept & set(good))} of {len(good)} good snapshots and {len(kept & set(bad))} ruined ones")


def without_privilege(c: Cluster) -> Path:
    """The program as a user who cannot read a file of mode 000."""
    wrapper = c.work / "unprivileged"
    wrapper.write_text(f'#!/bin/sh\nexec setpriv --bounding-set -dac_override,-dac_read_search "{c.program}" "$@"\n')
    wrapper.chmod(0o755)
    return wrapper


def set_clock(c: Cluster, site: int, hours: float, healthy: bool = True) -> None:
    """Restart a site with its clock this far from the machine's, through the drill's variable."""
    c.kill_site(site)
    os.environ["MESHVAULT_CLOCK_OFFSET"] = f"{hours:.4f}h"
    c.start_site(site)
    del os.environ["MESHVAULT_CLOCK_OFFSET"]
    until(f"s{site} is up", lambda: c.status(site).get("healthy" if healthy else "leader"))


def shard_sizes(c: Cluster, site: int) -> dict[Path, int]:
    return {f: f.stat().st_size for node in c.nodes for f in (c.data(site, node) / "shards").rglob("*") if f.is_file()}


def rot(c: Cluster, site: int, before: dict[Path, int], after: dict[Path, int]) -> None:
    """Silently spoils, on every node, the middle third of what was written between two calls of shard_sizes."""
    spoilt = 0
    for file, size in after.items():
        start = before.get(file, 0)
        if size - start > 500_000:
            link, times = c.work / "rot", file.stat()
            os.link(file, link)
            with open(link, "r+b") as out:
                out.seek(start + (size - start) // 3)
                out.write(os.urandom((size - start) // 3))
            os.utime(link, ns=(times.st_atime_ns, times.st_mtime_ns))
            link.unlink()
            spoilt += 1
    assert spoilt >= len(c.nodes), f"found only {spoilt} shards"

"""What the scripts of several folders need."""

from pathlib import Path
from typing import Any

from case import Cluster, Reply, random_tree

MB, MiB = 1_000_000, 1 << 20


def note(*words: object) -> None:
    print(*words, flush=True)


def show(c: Cluster, at: int, *args: object, **more: Any) -> Reply:
    """Runs a command as an operator would, and prints what it says."""
    reply = c.call(at, *args, as_json=False, **more)
    note(f"$ [s{at}] {' '.join(map(str, args))} -> exit {reply.rc}\n{reply.out}{reply.err}".replace(f"{c.work}/", ""))
    return reply


def small_tree(c: Cluster, name: str, files: int = 4, size: int = 100_000) -> Path:
    return random_tree(c.work / name, files=files, size=size)


def volumes(folder: Path) -> list[Path]:
    """The largest first."""
    return sorted(folder.rglob("*.vol"), key=lambda v: -v.stat().st_size)

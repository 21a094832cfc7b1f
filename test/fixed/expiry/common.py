"""What the scripts of this folder share, on top of lib/case.py."""

import os
import random
from pathlib import Path
import datetime
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *


def text_tree(path: Path, files: int, size: int = 20_000, seed: int = 1) -> Path:
    """Files of legible words."""
    rng = random.Random(seed)
    words = ["".join(rng.choices("abcdefghijklmnopqrstuvwxyz", k=rng.randint(3, 9))) for _ in range(500)]
    path.mkdir(parents=True, exist_ok=True)
    for i in range(files):
        (path / f"doc-{seed}-{i:03}.txt").write_text(" ".join(rng.choices(words, k=size // 7)))
    return path


def encrypt(path: Path) -> None:
    for file in path.rglob("*"):
        if file.is_file():
            file.write_bytes(os.urandom(file.stat().st_size))


def days_ago(days: float) -> str:
    return (datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(days=days)).strftime("%Y-%m-%dT%H:%M:%SZ")


def findings(c: Cluster, site: int, host: str) -> list[str]:
    return sorted({f for row in c.must(site, "report", "--all")["datasets"] if row["host"] == host for f in row["findings"]})

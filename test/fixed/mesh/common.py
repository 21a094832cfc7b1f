"""What the scripts of this folder share, on top of lib/case.py."""

import os
from pathlib import Path
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *

MB = 1_000_000


def blob(folder: Path, size: int, name: str = "data") -> Path:
    """A folder with one file that does not compress."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / name).write_bytes(os.urandom(size))
    return folder


def reaches(c: Cluster, site: int, other: int) -> bool:
    links = (c.status(site).get("replication") or {}).get("links", [])
    return any(link["site"] == f"s{other}" and link["reachable"] for link in links)


def cut(c: Cluster, a: int, b: int) -> None:
    """Cuts a link, and waits until both ends have noticed."""
    c.mesh.partition(a, b)
    until("the cut is noticed", lambda: not reaches(c, a, b) and not reaches(c, b, a))

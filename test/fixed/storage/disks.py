"""What the storage scripts share: disks that can go away, die or rot, and small nodes."""

import tempfile
import time
from pathlib import Path
from typing import Any
import os
import pathlib
import re
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *
from helpers import *


def sh(*argv: object) -> str:
    return subprocess.run(list(map(str, argv)), check=True, capture_output=True, text=True).stdout.strip()


def say(*words: object) -> None:
    print(time.strftime("%H:%M:%S"), *words, file=sys.stderr, flush=True)


def set_capacity(config: Path, megabytes: int) -> None:
    """Takes effect at the node's next start."""
    text = re.sub(r"(?m)^capacity = .*\n", "", config.read_text())
    config.write_text(text.replace("\ncache = ", f"\ncapacity = '{megabytes}MB'\ncache = ", 1))


def disk(c: Cluster, node: int, number: int = 0, site: int = 0) -> Path:
    return c.work / f"disk-{site}-{node}-{number}" / "shards"


def give_disks(c: Cluster, count: int, site: int = 0) -> None:
    """Plain folders as --disk."""
    for node in c.nodes:
        for number in range(count):
            c.options[site, node] += ["--disk", disk(c, node, number, site)]


def take_away(folder: Path) -> None:
    """As when the disk is not mounted."""
    folder.rename(folder.with_name("away"))


def bring_back(folder: Path) -> None:
    folder.with_name("away").rename(folder)


def mount_new(c: Cluster, mount: Path, megabytes: int, kind: str = "ext4") -> Path:
    """A file system of its own on a sparse image. Returns the image."""
    image = Path(tempfile.mkdtemp(dir=c.work, prefix="image-")) / "image"
    with open(image, "wb") as f:
        f.truncate(megabytes << 20)
    sh(f"mkfs.{kind}", "-q", *(["-b4096", "-m0", "-Elazy_itable_init=1,lazy_journal_init=1"] if kind == "ext4" else []), image)
    mount.mkdir(parents=True, exist_ok=True)
    sh("mount", "-o", "loop", image, mount)
    c.undo.callback(subprocess.call, ["umount", "-lq", mount])
    return image


def give_real_disks(c: Cluster, megabytes: int = 300, kind: str = "ext4", site: int = 0) -> list[Path]:
    """One --disk a node, each on a file system of its own. Returns the images."""
    give_disks(c, 1, site)
    return [mount_new(c, disk(c, node, 0, site).parent, megabytes, kind) for node in c.nodes]


def rot(image: Path, file: Path, offset: int, length: int = 4096) -> None:
    """Changes a file's bytes under its ext4 file system, as a failing medium does."""
    for line in sh("filefrag", "-e", "-b4096", file).splitlines():
        if m := re.match(r"\s*\d+:\s*(\d+)\.\.\s*(\d+):\s*(\d+)\.\.", line):
            first, last, physical = map(int, m.groups())
            with open(image, "r+b") as f:
                for page in range(max(first, offset // 4096), min(last, (offset + length - 1) // 4096) + 1):
                    f.seek((physical + page - first) * 4096)
                    f.write(os.urandom(4096))
    with open(file, "rb") as f:
        os.posix_fadvise(f.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def brief(c: Cluster, site: int = 0) -> dict[str, Any]:
    s = c.status(site)
    storage = s.get("storage", {})
    return {"healthy": s.get("healthy"), "safe": s.get("safe_to_stop_a_node"), "problems": s.get("problems"), "warnings": s.get("warnings"),
            **{k: storage.get(k) for k in ("spares", "full", "packs", "moving_packs", "repairing_packs")},
            "used": [n.get("used_bytes", 0) // MB for n in s.get("nodes", [])],
            "free": [n.get("free_bytes", 0) // MB for n in s.get("nodes", [])],
            "disks": [[d["state"] for d in n.get("disks") or []] for n in s.get("nodes", [])]}

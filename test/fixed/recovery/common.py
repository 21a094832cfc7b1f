"""What these scripts share: nodes with --disk, and requests to buckets."""

import signal
import subprocess
from pathlib import Path
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *
from helpers import *


def disk(c: Cluster, site: int, node: int, name: str = "a") -> Path:
    folder = c.work / "disks" / f"s{site}-{node + 1}{name}"
    folder.mkdir(parents=True, exist_ok=True)
    return folder


def give_disks(c: Cluster) -> None:
    for site in c.sites:
        for node in c.nodes:
            c.options[site, node] = ["--disk", disk(c, site, node)]


def from_folders(c: Cluster, *folders: Path) -> list[object]:
    return ["--kit", c.kit, *(word for folder in folders for word in ("--from", folder))]


def lose_data_folders(c: Cluster, site: int) -> None:
    """Every node of the site dies at once, and loses its data folder."""
    for (s, _), process in c.running.items():
        if s == site:
            process.kill()
    c.kill_site(site, wipe=True)


def state_files(*folders: Path) -> list[Path]:
    return [file for folder in folders for file in Path(folder).rglob("*.state")]


def frames(file: Path) -> list[int]:
    """Where the frames of a copy of the catalog begin (docs/formats/state.md)."""
    data = file.read_bytes()
    return [at for at in range(0, len(data), 4096) if data.startswith(b"MVSTATE", at)]


def rot(file: Path, at: int, length: int = 512) -> None:
    with open(file, "r+b") as f:
        f.seek(at)
        was = f.read(length)
        f.seek(at)
        f.write(bytes(b ^ 0x55 for b in was))


def restart_site(c: Cluster, site: int) -> None:
    c.kill_site(site, sig=signal.SIGTERM)
    c.start_site(site)
    c.wait_healthy(site)


def small_disks(c: Cluster, site: int, size: str = "400m") -> list[Path]:
    """Gives each node of a site a --disk on a file system of its own, and returns their mount points."""
    mounts = [disk(c, site, node) for node in c.nodes]
    for node, mount in enumerate(mounts):
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "disk", mount], check=True)
        c.undo.callback(subprocess.call, ["umount", "-l", mount])
        c.options[site, node] = ["--disk", mount / "shards"]
    return mounts

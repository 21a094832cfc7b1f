"""What these scripts share."""

import signal
import time
from pathlib import Path
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *


def manifest(c: Cluster, site: int, node: int) -> Path:
    """The file in which Pebble lists the tables of a node's consensus/ folder."""
    return max((c.data(site, node) / "consensus").glob("MANIFEST-*"))


def records(file: Path) -> list[tuple[int, int]]:
    """Where the records of such a file begin and end, while it is under 32 KiB. Each has a header of 7 bytes."""
    data, at, found = file.read_bytes(), 0, []
    while at + 7 <= len(data):
        end = at + 7 + int.from_bytes(data[at + 4:at + 6], "little")
        found.append((at, end))
        at = end
    return found


def flip_bit(file: Path, at: int) -> None:
    with open(file, "r+b") as f:
        f.seek(at)
        byte = f.read(1)[0]
        f.seek(at)
        f.write(bytes([byte ^ 1]))


def restart(c: Cluster, site: int, node: int) -> None:
    """Pebble then turns its log into a table, and adds a record for that to the manifest."""
    c.kill(site, node, sig=signal.SIGTERM)
    c.start_node(site, node)
    time.sleep(1)
    c.wait_healthy(site)


def rot_last_record(c: Cluster, site: int, node: int) -> None:
    file = manifest(c, site, node)
    flip_bit(file, records(file)[-1][0] + 10)


def empty_if_it_refuses(c: Cluster, site: int, node: int) -> None:
    """Does what the runbook says for a node that stops over a damaged data folder."""
    if within(5, lambda: c.running[site, node].poll() is not None):
        c.kill(site, node, wipe=True)
        c.start_node(site, node)

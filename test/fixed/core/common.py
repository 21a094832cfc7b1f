"""What the scripts on commits, collection and rot share."""

import tempfile
import os
import sys
from collections.abc import Sequence
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import *
from helpers import *


def rot(c: Cluster, file: Path, offset: int, length: int) -> None:
    """Overwrites part of a file through a link in another folder, so that no node hears of it."""
    link, before = Path(tempfile.mkdtemp(dir=c.work, prefix="link-")) / "link", file.stat()
    os.link(file, link)
    with open(link, "r+b") as f:
        f.seek(offset)
        old = f.read(length)
        f.seek(offset)
        f.write(os.urandom(len(old)))
    os.utime(link, ns=(before.st_atime_ns, before.st_mtime_ns))


def rot_same_page(c: Cluster, site: int, nodes: Sequence[int]) -> None:
    """In a site of three, which stores whole copies, rots the same bytes on each of the nodes. They lie in full volumes,
    since a node looks at a volume's times before it appends to it."""
    def full(node: int) -> list[Path]:
        return [v for v in volumes(c.data(site, node)) if v.stat().st_size >= 8 << 20]

    for first in full(nodes[0]):
        data = first.read_bytes()
        mark = data[len(data) // 2:][:256]
        found = [next(((v, i) for v in full(node) if (i := v.read_bytes().find(mark)) >= 0), None) for node in nodes]
        if all(found) and len(set(mark)) > 100:
            for volume, offset in filter(None, found):
                rot(c, volume, offset, 256)
            return
    raise RuntimeError("the nodes have no page in common in their full volumes")

"""What the operator's scripts share, on top of lib/case.py."""

from typing import Any
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *
from helpers import *


def add_node(c: Cluster, site: int, node: int, *more: object) -> None:
    """`node add`, and start it."""
    c.must(site, "node", "add", f"s{site}-{node + 1}", c.address(site, node), "--kit", c.kit, *more)
    c.start_node(site, node)


def wait_nodes(c: Cluster, site: int, count: int, seconds: float = 120) -> None:
    def settled() -> Any:
        s = c.status(site)
        return s.get("healthy") and len(s["nodes"]) == count and not s["storage"]["moving_packs"]
    until(f"s{site} is healthy with {count} nodes", settled, seconds)


def lost(c: Cluster, at: int, **more: Any) -> list[str]:
    return [s["id"] for s in c.must(at, "site", "lost", **more)]

"""What the scripts of this folder share, on top of lib/case.py."""

import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *  # noqa: E402,F401,F403


def said(reply: Reply) -> str:
    return f"exit {reply.rc}" + (f" ({' '.join(reply.err.split())[:170]})" if reply.err.strip() else "")


def leader(c: Cluster, site: int) -> int:
    return int(c.status(site)["leader"].split("-")[1]) - 1


def mark_nodes(c: Cluster) -> None:
    """Has each node run under a group of its own, by which a firewall rule can tell its connections. Call it before the start."""
    for site in c.sites:
        for node in c.nodes:
            c.wrappers[site, node] = ["setpriv", "--regid", 5000 + node, "--clear-groups"]


def drop(c: Cluster, site: int, node: int, *matches: str) -> None:
    """Drops what a marked node sends, by rules of nftables in its site's namespace."""
    rules = "".join(f"meta skgid {5000 + node} {match} drop\n" for match in matches)
    c.mesh.run(site, ["nft", "-f", "-"], input=f"table inet t {{\nchain o {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n")

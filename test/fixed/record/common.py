"""What the scripts of this folder share."""

import signal
import subprocess
import tempfile
from pathlib import Path
import sys, pathlib; sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *

MB = 1_000_000


def said(reply: Reply) -> str:
    return f"exit {reply.rc}" + (f" ({' '.join(reply.err.split())[:170]})" if reply.err.strip() else "")


def trashed(c: Cluster, site: int) -> set[str]:
    return {t["id"] for t in c.must(site, "trash")}


def copy_site(c: Cluster, site: int) -> list[Path]:
    """Copies the data folders of a site's nodes while they are stopped, as the manual asks."""
    c.kill_site(site, sig=signal.SIGTERM)
    copies = [Path(tempfile.mkdtemp(dir=c.work)) / "data" for _ in c.nodes]
    for node, copy in enumerate(copies):
        subprocess.run(["cp", "-a", c.data(site, node), copy], check=True)
    c.start_site(site)
    c.wait_healthy(site)
    return copies


def cut_off(c: Cluster, site: int) -> None:
    """Waits until the site has noticed, since the kernel would deliver later what a killed node has left in a socket."""
    c.isolate(site)
    until("the site is out of contact", lambda: not any(peer["in_contact"] for peer in c.status(site)["peers"]))


def roll_back(c: Cluster, site: int, copies: list[Path]) -> None:
    c.kill_site(site)
    for node, copy in enumerate(copies):
        c.put_back(site, node, copy)
    c.start_site(site)


def rebuild(c: Cluster, site: int) -> None:
    c.kill_site(site, wipe=True)
    c.start_site(site)
    c.wait_healthy(site)

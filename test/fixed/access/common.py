"""What the scripts of this folder share."""

import random
import tempfile
from pathlib import Path
from typing import Any
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *


def grant(c: Cluster, site: int, kind: str, name: str, *args: object, **more: Any) -> Path:
    """Runs `KIND add NAME`, and returns the profile's path."""
    out = Path(tempfile.mkdtemp(dir=c.work, prefix="profile-")) / f"{name}.profile"
    c.must(site, kind, "add", name, *args, "--out", out, **more)
    return out


def in_step(c: Cluster) -> None:
    """Waits until each site has heard all that the others have done so far."""
    for site in c.sites:
        mark = f"mark-{random.getrandbits(48):x}"
        c.must(site, "expect", mark, "--never")
        for other in c.sites:
            until(f"s{other} hears from s{site}", lambda: mark in c.call(other, "expect").out)

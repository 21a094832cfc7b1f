"""The aws command, inside the namespace of a site."""

import os
import ctypes
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *
from buckets import Buckets
from helpers import *


def enter(c: Cluster, site: int = 0) -> None:
    """Moves this thread, and all that it starts, into a site's namespace, from which only the mesh can be reached."""
    with open(f"/run/netns/{c.mesh.names[site]}") as space:
        if ctypes.CDLL(None, use_errno=True).setns(space.fileno(), 0):
            raise OSError(ctypes.get_errno(), "setns")


def aws_environment(b: Buckets) -> dict[str, str]:
    return {"PATH": os.environ["PATH"], "HOME": str(b.c.work), "AWS_EC2_METADATA_DISABLED": "true", "AWS_PAGER": "",
            "AWS_ACCESS_KEY_ID": b.key["access_key"], "AWS_SECRET_ACCESS_KEY": b.key["secret_key"],
            "AWS_CA_BUNDLE": str(b.ca), "AWS_DEFAULT_REGION": "us-east-1"}

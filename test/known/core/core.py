"""What the scripts of this folder share, on top of lib/case.py."""

import pathlib
import re
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *  # noqa: E402,F401,F403

MB = 1_000_000


def said(reply):
    return f"exit {reply.rc}" + (f" ({' '.join(reply.err.split())[:170]})" if reply.err.strip() else "")


def set_trash(config, period):
    config.write_text(re.sub(r"(?m)^trash = .*", f"trash = '{period}'", config.read_text()))


def in_contact(c, site):
    return {peer["site"] for peer in c.status(site).get("peers", []) if peer["in_contact"]}


def leader(c, site):
    return int(c.status(site)["leader"].split("-")[1]) - 1

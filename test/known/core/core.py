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


def mark_nodes(c):
    """Has each node run under a group of its own, by which a firewall rule can tell its connections. Call it before the start."""
    def start_node(site, node):
        c.data(site, node).parent.mkdir(exist_ok=True)
        with open(c.log(site, node), "a") as log:
            c.running[site, node] = c.mesh.spawn(
                site, ["setpriv", "--regid", 5000 + node, "--clear-groups", c.program, "serve", "--config", c.config(site, node),
                       "--data", c.data(site, node)], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    c.start_node = start_node


def drop(c, site, node, *matches):
    """Drops what a marked node sends, by rules of nftables in its site's namespace."""
    rules = "".join(f"meta skgid {5000 + node} {match} drop\n" for match in matches)
    c.mesh.run(site, ["nft", "-f", "-"], input=f"table inet t {{\nchain o {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n")

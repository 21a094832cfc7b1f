"""A site outside a new fence has a forgotten snapshot in its trash, and loses its disks. Is it healthy again after `disk accept-loss`? CONTROL: the rule has no fence."""
import time
import sys; sys.dont_write_bytecode = True
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import *
from helpers import *


def set_rule(c: Cluster, name: str, *args: object) -> None:
    until("the rule is set", lambda: c.call(0, "placement", "set", name, *args, "--kit", c.kit).rc == 0)


with cluster(sites=2, trash="7d", start=False) as c:
    disks = [c.work / f"disk{node}" / "shards" for node in c.nodes]
    for node in c.nodes:
        c.options[0, node] = ["--disk", disks[node]]
    c.start()
    first = c.backup(0, small_tree(c, "tree"), "hr", "--wait-for", "all")
    c.must(0, "forget", first)
    set_rule(c, "hr", "--host", "hr", "--sites", "s1", *([] if CONTROL else ["--only", "s1"]))
    time.sleep(5)
    c.kill_site(0)
    for disk in disks:
        remove(disk)
        disk.mkdir()
    c.start_site(0)
    until("status asks to accept the loss", lambda: "accept-loss" in str(c.status(0).get("problems")))
    until("the loss is accepted", lambda: (c.ask(0, "disk", "accept-loss") or {}).get("packs"))
    healthy = within(90, lambda: c.status(0).get("healthy"))
    verdict(healthy, f"90 s after the loss was accepted, the problems of s0 are {c.status(0).get('problems')}")

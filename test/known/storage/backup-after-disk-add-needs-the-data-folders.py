"""Nodes get their first disks, which can't take all shards of the data folders. A small backup is repeated, and those folders are lost.

In the control, the backup has new files of the same size.
"""
import sys; sys.dont_write_bytecode = True
import signal
import subprocess

from disks import *

with cluster(sites=1) as c:
    tree = random_tree(c.work / "tree", files=2, size=MB)
    c.backup(0, tree, "web")
    assert try_backup(c, 160, "large").rc == 0
    disks = give_disks(c)
    for node, disk in enumerate(disks):
        disk.mkdir()
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=70M", "none", disk])
        c.undo.callback(subprocess.check_call, ["umount", disk])
        c.must(0, "disk", "add", f"s0-{node + 1}", disk)
    c.kill_site(0, sig=signal.SIGTERM)
    c.start_site(0)
    if CONTROL:
        tree = random_tree(c.work / "other", files=2, size=MB)
    until("the site is back", lambda: c.listed(0))
    snapshot = c.backup(0, tree, "web")
    c.kill_site(0, wipe=True)
    c.start_site(0)
    until("the site is back from its disks", lambda: c.status(0).get("leader"))
    restores = within(40, lambda: c.restores(0, snapshot, tree, timeout=40))
    verdict(restores, f"the backup from after `disk add` {'restores' if restores else 'is lost'}")

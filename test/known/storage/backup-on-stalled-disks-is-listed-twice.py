"""A site's disks stall during a commit. The site then loses its power and every data folder, and the host tries again.

In the control, the disks do not stall.
"""
import sys; sys.dont_write_bytecode = True
import subprocess
from concurrent.futures import ThreadPoolExecutor

from disks import *

with cluster(sites=2, start=False) as c, ThreadPoolExecutor() as pool:
    disks = give_disks(c)
    for disk in disks:
        mount_ext4(c, disk)
    c.start()
    tree = random_tree(c.work / "tree", files=2, size=1000)
    first = c.backup(0, tree, "web", "--wait-for", "all")  # The next backup then needs the disks only for its commit.
    stalled = [] if CONTROL else disks
    with frozen(stalled):
        backup = pool.submit(c.backup, 0, tree, "web", timeout=700)
        until("the other site lists the backup", lambda: c.listed(1) - {first})
        c.isolate(0)  # The host is to reach the site before the other site does.
        for node in c.nodes:
            c.running[0, node].kill()
        for disk in stalled:
            subprocess.check_call(["cp", "-a", disk, f"{disk}.copy"])
    c.kill_site(0, wipe=True)
    for disk in stalled:  # The thaw has let through writes that a power cut would have lost.
        subprocess.check_call(["rsync", "-aI", "--delete", f"{disk}.copy/", disk])
    c.start_site(0)
    second = backup.result()
    c.isolate(0, cut=False)
    c.wait_listed([second], [1])
    made = len(c.must(1, "snapshots")) - 1
    verdict(made == 1, f"snapshots of one backup: {made}")

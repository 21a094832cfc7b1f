"""A site's six nodes get their first disks under 0.4. Three are upgraded, and a backup is repeated through one of those.
Then the data folders are lost.

In the control, all nodes are upgraded.
"""
import sys; sys.dont_write_bytecode = True
import json
import signal
import subprocess
import tempfile
import time

from disks import *

with tempfile.TemporaryDirectory() as folder:
    release = f"{folder}/meshvault"
    subprocess.check_call([f"{CHECKOUT}/test/build", release, "18b3fb4c"], stdout=2)
    with cluster(sites=1, nodes=6, program=release) as c:
        tree = random_tree(c.work / "tree", files=2, size=MB)
        c.backup(0, tree, "web")
        for node, disk in enumerate(give_disks(c)):
            disk.mkdir()
            c.must(0, "disk", "add", f"s0-{node + 1}", disk)
        c.program = PROGRAM
        for node in c.nodes if CONTROL else c.nodes[3:]:
            c.kill(0, node, sig=signal.SIGTERM)
            c.start_node(0, node)
            c.wait_healthy(0)
        time.sleep(4)
        # The host has a namespace of its own, and reaches only the upgraded nodes.
        c.mesh.run(1, ["nft", "add table inet host { chain out { type filter hook output priority 0; "
                              "tcp dport 7401-7403 reject with tcp reset; }; }"])
        reply = c.call(1, "backup", tree, "--host", "web", site=0, cache="web")
        if reply.rc:
            assert not CONTROL and "upgrade" in reply.err, reply.err
            verdict(True, "the backup is refused until the nodes are upgraded")
        snapshot = json.loads(reply.out.splitlines()[-1])["id"]
        c.kill_site(0, wipe=True)
        c.start_site(0)
        until("the site is back from its disks", lambda: c.status(0).get("leader"))
        restores = within(30, lambda: c.restores(0, snapshot, tree, timeout=30))
        verdict(restores, f"the backup from after `disk add` {'restores' if restores else 'is lost'}")

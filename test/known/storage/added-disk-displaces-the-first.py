"""Nodes that keep their shards in the data folder each get a small second disk. `disk add` says to add it to --disk too, and
the nodes restart. CONTROL: they restart without that option."""

import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1) as c:
    c.backup(0, random_tree(c.work / "first", 20, MB), "web")
    for node in c.nodes:
        mount_new(c, disk(c, node).parent, 200)
        reply = c.call(0, "disk", "add", f"s0-{node + 1}", disk(c, node), as_json=False)
        assert reply.rc == 0, reply.err
        say(reply.out.strip())
    before = c.status(0)["storage"]["free_bytes"]
    if not CONTROL:
        give_disks(c, 1)
    for node in c.nodes:
        until("it is safe to stop a node", lambda: c.status(0).get("safe_to_stop_a_node"))
        c.kill(0, node, sig=signal.SIGTERM)
        c.start_node(0, node)
        c.wait_healthy(0)
    time.sleep(5)
    status = c.status(0)
    reply = c.call(0, "backup", random_tree(c.work / "second", 25, 10 * MB), "--host", "web", timeout=80)
    verdict(reply.rc == 0, f"free space went from {before // MB} to {status['storage']['free_bytes'] // MB} MB, with warnings {status['warnings']}; "
                           f"a backup of 250 MB exits {reply.rc} {reply.err.strip()[-150:] if reply.rc else ''}")

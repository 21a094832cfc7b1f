import sys; sys.dont_write_bytecode = True
from core import *

# A firewall begins to drop s0-1's new outgoing connections. Status says that a node may be stopped, and the leader s0-3 is restarted.
# In the control the rule is on s0-2, which is not handed the lead.
with cluster(sites=1, start=False) as c:
    def restart(node, sig=signal.SIGTERM):
        c.kill(0, node, sig=sig)
        c.start_node(0, node)

    mark_nodes(c)
    c.start()
    while (led := leader(c, 0)) != 2:
        restart(led, signal.SIGKILL)
        c.wait_healthy(0)
    restart(0)  # It now has no connections from those elections.
    c.wait_healthy(0)
    drop(c, 0, 1 if CONTROL else 0, "tcp flags & (syn|ack) == syn")
    time.sleep(62)  # Spare connections are closed within a minute.
    assert "It is safe to stop one node" in c.call(0, "status", as_json=False).out
    time.sleep(3)
    restart(2)
    time.sleep(19)
    backup = c.call(0, "backup", random_tree(c.work / "web", 4, 100_000), "--host", "web", timeout=15)
    status = c.status(0)
    verdict(backup.rc == 0 or status.get("leader"), f"all nodes run, and a backup ends with {said(backup)}; "
            f"the leader is {status.get('leader') or 'nobody'}, and status says {status.get('problems')}")

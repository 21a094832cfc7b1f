import signal
import time
import sys; sys.dont_write_bytecode = True
from core import *

# A firewall begins to drop the leader's new outgoing connections. Status says that a node may be stopped, and a follower is restarted.
# The control has no such rule.
with cluster(sites=1, start=False) as c:
    mark_nodes(c)
    c.start()
    led = leader(c, 0)
    follower = (led + 1) % 3
    if not CONTROL:
        drop(c, 0, led, "tcp flags & (syn|ack) == syn")
    until("it is safe to stop a node", lambda: c.status(0).get("safe_to_stop_a_node"), 10)
    c.kill(0, follower, sig=signal.SIGTERM)
    c.start_node(0, follower)
    time.sleep(2)

    def settled() -> bool:
        status = c.status(0)
        return status.get("healthy") or status.get("leader") not in (None, "", f"s0-{led + 1}")

    over = within(25, settled)
    backup = c.call(0, "backup", random_tree(c.work / "web", 4, 100_000), "--host", "web", timeout=5)
    verdict(over, f"the follower has rejoined, or the lead has moved: {over}; a backup ends with {said(backup)}; status says {c.status(0).get('problems')}")

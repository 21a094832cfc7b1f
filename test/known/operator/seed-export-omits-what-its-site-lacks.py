import sys; sys.dont_write_bytecode = True
from ops import *

# s2 is cut off. s0 knows of a snapshot that it has yet to fetch from s1, and exports for s2. In the control it has that snapshot.
with cluster(sites=3, trash="168h") as c:
    c.isolate(2)
    c.backup(0, tree(c, "small"), "web", "--wait-for", "2")
    if not CONTROL:
        c.mesh.set_link(0, 1, mbit=2, rtt_ms=80)
    c.backup(1, tree(c, "large", files=60, size=1_000_000), "db", "--wait-for", "2" if CONTROL else "1")
    until("s0 has heard of both", lambda: sum(c.status(0)["snapshots"][k] for k in ("listed", "pending")) == 2)
    reply = c.call(0, "seed", "export", "--for", "s2", "--all", "--to", c.work / "disk", as_json=False)
    size = sum(volume.stat().st_size for volume in (c.work / "disk").glob("*.packs"))
    verdict(size > 60_000_000 or reply.rc != 0 or "warning" in reply.err,
            f"exit {reply.rc} with {size} bytes of over 60 MB on the disk: {(reply.out + reply.err).strip()}")

"""A host misses the answer to its commit, and goes on trying. Meanwhile an operator forgets that snapshot. CONTROL: nobody does."""
import sys; sys.dont_write_bytecode = True
from disks import *
from retried import backup_missing_its_answer, confirmed, delays

for delay in delays():
    with cluster(sites=1, trash="1h") as c:
        def meanwhile(snapshot: str) -> None:
            if not CONTROL:
                c.must(0, "forget", snapshot)
            c.kill_site(0)  # Otherwise the connection would deliver the first answer after all.
            c.start_site(0)
            c.wait_healthy(0)

        reply = backup_missing_its_answer(c, random_tree(c.work / "tree", files=2, size=5000), delay, meanwhile)
        if reply is None:
            continue
        if not (saved := confirmed(reply)):
            verdict(not CONTROL, f"the backup is not confirmed: {reply.err[-200:]}")
        listed = any(s["id"] == saved for s in c.must(0, "snapshots") or [])
        verdict(listed, f"the backup exits {reply.rc}, and the site {'lists its snapshot' if listed else 'lists no snapshot'}")

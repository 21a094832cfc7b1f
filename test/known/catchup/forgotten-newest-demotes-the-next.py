"""s1 lacks 16 nights and is fetching a 17th, which is then forgotten. CONTROL: it is forgotten before s1 is back."""
import sys; sys.dont_write_bytecode = True
from behind import *

with cluster(sites=2, trash="168h") as c:
    cut(c, 0, 1)
    nights = [c.backup(0, blob(c.work / "db", 3 * MB), "db") for _ in range(16)]
    mistake = c.backup(0, blob(c.work / "db", 40 * MB), "db")
    if CONTROL:
        c.must(0, "forget", mistake)
    c.mesh.set_link(0, 1, mbit=10, rtt_ms=100)
    time.sleep(10)  # The offers end.
    c.mesh.heal(0, 1)
    if not CONTROL:
        until("s1 has heard of them", lambda: c.status(1)["snapshots"]["pending"] == 17)
        time.sleep(3)
        c.must(0, "forget", mistake)
    start = time.monotonic()
    until("the 16th arrives", lambda: nights[-1] in c.listed(1), 150)
    older = len(c.listed(1)) - 1
    verdict(older <= 2, f"the newest snapshot that is kept arrived after {time.monotonic() - start:.0f} s, behind {older} of its 15 predecessors")

import sys; sys.dont_write_bytecode = True
from ops import *

# s1 is destroyed, starts empty behind a slow link, and has begun to fetch a snapshot of 30 MB when shipped disks bring it.
# That snapshot is in the trash, and its dataset has a later one. In the control both are listed.
with cluster(sites=2, trash="7d") as c:
    old = c.backup(0, tree(c, "db", files=30, size=1_000_000), "db", "--wait-for", "all")
    c.backup(0, tree(c, "later", files=1, size=1000), "db", "--wait-for", "all")
    if not CONTROL:
        c.must(0, "forget", old)
        until("s1 has heard", lambda: old not in c.listed(1))
    c.kill_site(1, wipe=True)
    c.mesh.set_link(0, 1, mbit=1, rtt_ms=50)
    c.start_site(1)
    until("s1 has the catalog", lambda: c.ask(1, "trash") is not None)
    time.sleep(5)
    c.must(0, "seed", "export", "--for", "s1", "--all", "--to", c.work / "disk")
    said = c.call(1, "seed", "import", c.work / "disk", as_json=False)
    assert said.rc == 0, said
    healthy = within(15, lambda: c.status(1).get("healthy"))
    verdict(healthy, f"the import says {said.out.strip()!r}; up to 15 s later, s1's problems are {c.status(1).get('problems')}")

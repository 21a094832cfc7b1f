import sys; sys.dont_write_bytecode = True
from ops import *

# s1 is destroyed, and is rebuilt from `seed export --all` behind a slow link. One snapshot is in the trash. In the control it is not.
with cluster(sites=2, trash="7d") as c:
    c.backup(0, tree(c, "web"), "web", "--wait-for", "all")
    old = c.backup(0, tree(c, "db", files=30, size=1_000_000), "db", "--wait-for", "all")
    if not CONTROL:
        c.must(0, "forget", old)
        until("s1 has heard", lambda: old not in c.listed(1))
    c.kill_site(1, wipe=True)
    said = c.call(0, "seed", "export", "--for", "s1", "--all", "--to", c.work / "disk", as_json=False)
    assert said.rc == 0, said
    c.mesh.set_link(0, 1, mbit=1, rtt_ms=50)
    c.start_site(1)
    until("s1 has the catalog", lambda: c.ask(1, "trash") is not None)
    c.must(1, "seed", "import", c.work / "disk")
    healthy = within(45, lambda: c.status(1).get("healthy"))
    verdict(healthy or "trash" in said.out + said.err,
            f"the export says {said.out.strip()!r}; 45 s after the import, s1's problems are {c.status(1).get('problems')}")

import sys; sys.dont_write_bytecode = True
from ops import *

# Site s1 is destroyed, and disks are written to travel with its new machines. In the control the new machines have been
# in contact before the export.
with cluster(sites=2) as c:
    for i in range(3):
        c.backup(0, tree(c, f"tree{i}", 5, 1_000_000), f"web-{i}", "--wait-for", "all")
    c.kill_site(1, wipe=True)
    c.must(0, "kit", "rebuild-site", "s1", "--kit", c.kit, site=None)
    until("s0 has lost contact", lambda: not c.status(0)["peers"][0]["in_contact"])
    if CONTROL:
        c.mesh.set_link(0, 1, mbit=0.3, rtt_ms=100)
        c.start_site(1)
        until("s0 knows that s1 is empty", lambda: all(s["sites"] == ["s0"] for s in c.must(0, "snapshots")))
    reply = c.call(0, "seed", "export", "--for", "s1", "--to", c.work / "disk", as_json=False)
    written = sum(file.stat().st_size for file in (c.work / "disk").glob("*.packs"))
    verdict(written >= 15_000_000 or reply.rc != 0 or "contact" in reply.err,
            f"s1 lacks 15 MB; the export exits {reply.rc}, writes {written} bytes, and says {(reply.out + reply.err).strip()!r}")

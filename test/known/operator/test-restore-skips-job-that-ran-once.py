import sys; sys.dont_write_bytecode = True
from ops import *

# A monthly job and a nightly one share a dataset. The monthly one has run once, and its data rots 12 days later; in the control, 5 days.
with cluster(sites=1, trash="168h") as c:
    def on_day(day):
        c.kill_site(0, sig=signal.SIGTERM)
        os.environ["MESHVAULT_CLOCK_OFFSET"] = f"{day * 24}h"
        c.start_site(0)
        del os.environ["MESHVAULT_CLOCK_OFFSET"]
        c.wait_healthy(0)

    archive, srv = tree(c, "archive", files=8, size=1_000_000), tree(c, "srv", size=1000)
    c.must(0, "test-restore", "--every", "0s")
    on_day(-5 if CONTROL else -12)
    c.backup(0, srv, "web")
    monthly = c.backup(0, archive, "web")
    c.backup(0, srv, "web")
    on_day(0)
    c.backup(0, srv, "web")

    for volume in (v for v in (c.work / "site0").rglob("*.vol") if v.stat().st_size > 500_000):
        was, link = volume.stat(), c.work / "link"  # A node does not notice a change through a hard link.
        os.link(volume, link)
        with open(link, "r+b") as out:
            out.seek(was.st_size // 10)
            out.write(os.urandom(was.st_size * 7 // 10))
        os.utime(link, ns=(was.st_atime_ns, was.st_mtime_ns))
        link.unlink()
    reply = c.call(0, "test-restore", "--host", "web", as_json=False)
    note(reply.out, reply.err)
    assert not c.restores(0, monthly, archive)
    named = monthly[:8] in reply.out + reply.err
    verdict(named, f"the monthly job's only snapshot does not restore; test-restore exits {reply.rc}, and names it: {named}")

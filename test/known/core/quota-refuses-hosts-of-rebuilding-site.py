import sys; sys.dont_write_bytecode = True
import datetime
from core import *

# A host's 30 MB have been at both sites since last week, and it may add 10 MB a night. Its own site s1 loses its disks, and
# refills over a slow link. Meanwhile the host backs up, with 1 kB changed. In the control the rebuild has ended by then.
with cluster(sites=2) as c:
    files, profile = random_tree(c.work / "web", 30, MB), c.work / "web.profile"
    c.must(1, "host", "add", "web", "--out", profile)
    c.backup(1, files, "web", "--time", str(datetime.date.today() - datetime.timedelta(days=7)), "--wait-for", "all", cache="import")
    c.must(0, "quota", "set", "web", "--host", "web", "--nightly", f"{10 * MB}B")
    until("s1 has the quota", lambda: c.must(1, "quota", "list"))

    def nightly():
        (files / "log").write_bytes(os.urandom(1000))
        return c.call(1, "backup", files, site=None, profile=profile, cache="web")
    before = nightly()
    if before.rc or json.loads(before.out.splitlines()[-1])["origin"] != "s1":
        raise RuntimeError(f"the backup before the fault: {said(before)} {before.out[-300:]}")
    until("s0 has both", lambda: len(c.listed(0)) == 2)

    c.kill_site(1, wipe=True)
    c.mesh.set_link(0, 1, 0 if CONTROL else 2, 80)
    c.start_site(1)
    if CONTROL:
        c.wait_healthy(1)
    else:
        until("s1 has the catalog", lambda: "fetching snapshots" in str(c.status(1).get("problems")))
    reply = nightly()
    print(c.status(1)["problems"], c.call(0, "usage", as_json=False).out, sep="\n")
    verdict(reply.rc == 0, f"a backup with 1 kB changed, under a quota of 10 MB, with s0 healthy and in its profile: {said(reply)}")

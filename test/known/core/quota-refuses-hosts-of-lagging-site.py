import sys; sys.dont_write_bytecode = True
import datetime
from core import *

# A host's 30 MB have been at s0 since last week, and it may add 10 MB a night. s1 is in contact, but has yet to fetch them over
# a slow link. The host backs up there, with 1 kB changed. In the control s1 has caught up.
with cluster(sites=2) as c:
    files, profile = random_tree(c.work / "web", 30, MB), c.work / "web.profile"
    c.must(0, "host", "add", "web", "--out", profile)
    c.mesh.set_link(0, 1, 0 if CONTROL else 2, 80)
    old = c.backup(0, files, "web", "--time", str(datetime.date.today() - datetime.timedelta(days=7)), cache="import")
    c.must(0, "quota", "set", "web", "--host", "web", "--nightly", f"{10 * MB}B")
    until("s1 has the quota", lambda: c.must(1, "quota", "list"))
    if CONTROL:
        c.wait_listed([old])
    else:
        until("s1 has heard of the snapshot", lambda: c.status(1)["snapshots"]["pending"])
    (files / "log").write_bytes(os.urandom(1000))
    reply = c.call(1, "backup", files, profile=profile, cache="web")
    print(c.status(1)["snapshots"], c.call(1, "usage", as_json=False).out, sep="\n")
    verdict(reply.rc == 0, f"a backup with 1 kB changed, under a quota of 10 MB, with s1 in contact with {in_contact(c, 1)}: {said(reply)}")

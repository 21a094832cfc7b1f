"""The first release saved a long list from find, and a folder without what that lists. Only the second job runs after the upgrade. CONTROL: neither does."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK, program=PREVIOUS) as c:
    data, listing = c.work / "data", c.work / "list"
    tops = [documents(data / name, 100, 1000) for name in "abcd"]
    listing.write_bytes(subprocess.check_output(["find", *tops[:2]]))
    rest = ["--exclude", tops[0], "--exclude", tops[1]]
    old = []
    for _ in range(4):
        old.append(c.must(0, "backup", "--host", "web", "--files-from-verbatim", listing)["id"])
        c.backup(0, data, "web", *rest)
    c.kill_site(0, sig=signal.SIGTERM)
    c.program = PROGRAM
    c.start()
    for _ in range(0 if CONTROL else 3):
        c.backup(0, data, "web", *rest)
    set_policy(c, "--keep-last", "2")
    apply_policy(c)
    apply_policy(c)
    kept = len(c.listed(0) & set(old))
    having = [id for id in c.listed(0) if c.call(0, "dump", id, tops[0] / "doc1.txt", as_json=False).rc == 0]
    verdict(kept > 0, f"--keep-last 2 kept {kept} of the list's 4 snapshots; {len(having)} listed snapshots have data/a/doc1.txt")

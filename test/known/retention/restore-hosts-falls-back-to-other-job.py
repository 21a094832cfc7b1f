"""A nightly job saves srv/*, and an hourly one srv/db. The night on which srv gains a folder, its site is lost
before the other has all of that snapshot. CONTROL: there is no hourly job."""

import sys

sys.dont_write_bytecode = True
from common import *

with cluster(sites=2, trash=WEEK) as c:
    db, www = documents(c.work / "srv/db", 2, 1000), documents(c.work / "srv/www", 2, 1000)
    c.backup(0, db, "web", www, "--wait-for", "all")
    if not CONTROL:
        c.backup(0, db, "web", "--wait-for", "all")
    c.must(0, "limit", "set", "s0:s1", "1Mbit")
    time.sleep(3)
    new = random_tree(c.work / "srv/new", files=8, size=4_000_000)
    last = c.backup(0, db, "web", www, new)
    until("s1 has heard of it", lambda: last[:8] in c.call(1, "ls", "latest", "--host", "web").err)
    c.kill_site(0)
    assert last not in c.listed(1), "the snapshot has arrived"

    target = c.work / "target"
    reply = c.call(1, "restore-hosts", "web", "--target", target, site=None, as_json=False)
    print(reply.out, reply.err)
    restored = sorted(folder.name for folder in Path(f"{target}/web/default{c.work}/srv").glob("*"))
    verdict("www" in restored, f"exit {reply.rc}; s1 lists last night's snapshot of db and www, and the target has {restored}")

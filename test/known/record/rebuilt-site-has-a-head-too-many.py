"""A snapshot is forgotten and undeleted, the catalog writes a checkpoint, and a site is rebuilt. CONTROL: no forget and undelete."""

import sys; sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from common import *

HOSTS, NIGHTS = 4, 280  # A checkpoint is written once about a thousand snapshots have been freed.


def nights(c, host, count):
    tree = random_tree(c.work / host, 1, 100)
    ids = []
    for night in range(count):
        (tree / "night").write_text(str(night))
        ids.append(c.backup(0, tree, host))
    return ids


def heads(c, site):
    return [s["id"][:8] for s in c.must(site, "snapshots", "--host", "web") if s["head"]]


with cluster(sites=2, trash="5s") as c:
    web = nights(c, "web", 3)
    c.wait_listed(web)
    if not CONTROL:
        c.must(0, "forget", web[1])
        c.must(0, "undelete", web[1])
    with ThreadPoolExecutor(HOSTS) as pool:
        others = sum(pool.map(lambda i: nights(c, f"other{i}", NIGHTS), range(HOSTS)), [])
    c.wait_listed(others)
    c.must(0, "forget", *others)
    until("the trash is empty", lambda: not any(trashed(c, site) for site in c.sites))
    time.sleep(20)
    assert heads(c, 0) == heads(c, 1) == [web[2][:8]]
    rebuild(c, 1)
    c.wait_listed(web)
    same = within(10, lambda: heads(c, 1) == heads(c, 0))
    verdict(same, f"of one line of backups {[id[:8] for id in web]}, the heads are {heads(c, 0)} at s0, and {heads(c, 1)} at the rebuilt s1")

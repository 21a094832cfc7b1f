import sys; sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from common import *

# During a cut s1 gets a policy that keeps everything, while s0 expires three of four snapshots and retires s1.
# Before they meet, s0 frees 1,100 other snapshots, and so writes a checkpoint. In the control it frees only ten.
with cluster(sites=2) as c:
    tree, tiny = documents(c.work / "tree", 4, 50_000), documents(c.work / "tiny", 1, 10)
    ids = nights(c, 4, tree, "web")
    c.wait_listed(ids)
    time.sleep(2)
    c.isolate(1)
    c.must(1, "policy", "set", "legal", "--host", "web", "--keep-last", "100")
    c.must(0, "policy", "set", "fleet", "--host", "web", "--keep-last", "1")
    apply_policy(c)
    assert c.listed(0) == {ids[-1]} and c.listed(1) == set(ids)
    c.must(0, "site", "retire", "s1", "--force")
    with ThreadPoolExecutor(8) as pool:
        others = list(pool.map(lambda n: c.backup(0, tiny, f"other{n % 50}", cache=f"other{n}"), range(10 if CONTROL else 1100)))
    c.must(0, "forget", *others)
    until("s0 has freed them", lambda: c.call(0, "gc").rc == 0 and "empty" in c.call(0, "trash", as_json=False).out)
    time.sleep(8)
    c.isolate(1, False)
    until("the sites have met", lambda: "legal" in c.call(0, "policy", "list", as_json=False).out)
    c.must(0, "site", "add", "s1", "--kit", c.kit)
    within(20, lambda: all(set(ids) <= c.listed(site) for site in c.sites))
    for site in c.sites:
        print(c.call(site, "gc", as_json=False).out, c.call(site, "trash", as_json=False).out)
    kept = [len(set(ids) & c.listed(site)) for site in c.sites]
    undelete = c.call(1, "undelete", ids[0])
    verdict(kept == [4, 4], f"under --keep-last 100 the sites list {kept} of 4 snapshots; undelete at s1 exits {undelete.rc}: {undelete.err.strip()}")

import sys; sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from common import *

# During a cut s1 gets a policy that keeps everything, while s0 takes 1,100 backups, expires three of four snapshots and retires s1.
# A slow link returns for a moment: s0 hears of the policy, and s1 gets only the start of what it has missed.
# Before they meet for good, s0 frees the 1,100, and so writes a checkpoint. In the control the link stays down until then.
with cluster(sites=2) as c:
    def knows_policy():
        return "legal" in c.call(0, "policy", "list", as_json=False).out

    def free():
        until("s0 has freed its trash", lambda: c.call(0, "gc").rc == 0 and "empty" in c.call(0, "trash", as_json=False).out)

    tree, tiny = documents(c.work / "tree", 4, 50_000), documents(c.work / "tiny", 1, 10)
    ids = nights(c, 4, tree, "web")
    c.wait_listed(ids)
    time.sleep(2)
    c.isolate(1)
    c.must(1, "policy", "set", "legal", "--host", "web", "--keep-last", "100")
    with ThreadPoolExecutor(4) as pool:
        others = list(pool.map(lambda n: c.backup(0, tiny, f"other{n % 50}", cache=f"other{n}"), range(1100)))
    c.must(0, "policy", "set", "fleet", "--host", "web", "--keep-last", "1")
    apply_policy(c)
    assert c.listed(0) - set(others) == {ids[-1]}
    c.must(0, "site", "retire", "s1", "--force")
    free()
    if not CONTROL:
        c.mesh.set_link(0, 1, mbit=1, rtt_ms=200)
        c.isolate(1, False)
        until("s0 has heard of the policy", knows_policy)
        c.isolate(1)
        c.mesh.set_link(0, 1)
    assert set(ids) <= c.listed(1) and "fleet" not in c.call(1, "policy", "list", as_json=False).out
    c.must(0, "forget", *others)
    free()
    time.sleep(8)
    c.isolate(1, False)
    until("the sites have met", lambda: knows_policy() and "fleet" in c.call(1, "policy", "list", as_json=False).out)
    c.must(0, "site", "add", "s1", "--kit", c.kit)
    within(20, lambda: all(set(ids) <= c.listed(site) for site in c.sites))
    for site in c.sites:
        print(c.call(site, "gc", as_json=False).out, c.call(site, "trash", as_json=False).out)
    kept = [len(set(ids) & c.listed(site)) for site in c.sites]
    undelete = c.call(1, "undelete", ids[0])
    verdict(kept == [4, 4], f"under --keep-last 100 the sites list {kept} of 4 snapshots; undelete at s1 exits {undelete.rc}: {undelete.err.strip()}")

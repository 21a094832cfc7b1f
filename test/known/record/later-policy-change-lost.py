from common import *

with cluster(sites=2) as c:
    tree = random_tree(c.work / "tree", 20, 10_000)
    snapshots = []
    for night in range(6):
        random_tree(tree, 1, 10_000)
        snapshots.append(c.backup(0, tree, "web", "--wait-for", "all"))
    c.must(0, "policy", "set", "fleet", "--host", "*", "--keep-last", "10")
    until("s1 has the policy", lambda: c.ask(1, "policy", "list")["policies"])
    if not CONTROL:
        cut_off(c, 1)
    for night in range(6):  # These reach s1 only later, so nothing gives way to them yet.
        random_tree(tree, 1, 10_000)
        if not CONTROL or night < 1:
            snapshots.append(c.backup(0, tree, "web"))
    c.must(0, "policy", "set", "fleet", "--host", "*", "--keep-last", "7")
    time.sleep(5)
    later = c.call(1, "policy", "set", "fleet", "--host", "*", "--keep-last", "100")
    if later.rc:
        verdict(True, f"the change was not confirmed: {said(later)}")
    c.isolate(1, cut=False)
    for night in range(12 - len(snapshots)):
        random_tree(tree, 1, 10_000)
        snapshots.append(c.backup(0, tree, "web"))
    c.wait_listed(snapshots[-1:])
    within(40, lambda: set(snapshots) - c.listed(0))  # The sites apply the policies by themselves.
    gone = set(snapshots) - c.listed(0)
    verdict(not gone, f"the last change, to --keep-last 100 at s1, gave {said(later)}; s1 now has "
                      f"{json.dumps(c.must(1, 'policy', 'list')['policies'][0]['keep'])}, and {len(gone)} of 12 snapshots have expired")

from common import *

with cluster(sites=1, trash="1h") as c:
    tree = random_tree(c.work / "tree", 20, 10_000)

    def night():
        return c.backup(0, random_tree(tree, 1, 10_000), "web")

    night()
    second = night()
    c.must(0, "forget", second)
    if CONTROL:
        c.must(0, "undelete", second)
    night()
    c.must(0, "undelete", second)
    siblings = [s for s in c.must(0, "snapshots") if s.get("sibling")]
    latest = c.call(0, "ls", "latest", "--host", "web")
    verdict(not siblings, f"{len(siblings)} of 3 snapshots made in turn at the only site are siblings; `ls latest`: "
                          f"{latest.err.splitlines()[-1]}")

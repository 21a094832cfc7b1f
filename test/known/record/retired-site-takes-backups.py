from common import *

with cluster(sites=3) as c:
    tree = random_tree(c.work / "tree", 10, 100_000)
    c.backup(2, tree, "web", "--wait-for", "all")
    c.kill_site(2)
    c.must(0, "site", "retire", "s2")

    def retired(site):
        return any(s["name"] == "s2" and s["retired"] and not s.get("unacknowledged")
                   for s in (c.ask(site, "site", "list") or {"sites": []})["sites"])

    until("both members have acknowledged the retirement", lambda: retired(0) and retired(1))
    if not CONTROL:
        c.kill_site(1)
    c.start_site(2)
    until("s2 knows that it is retired", lambda: retired(2))
    time.sleep(15)
    random_tree(tree, 10, 100_000)
    backup = c.call(2, "backup", tree, "--host", "web", cache="web")
    verdict(backup.rc != 0, f"15 s after s2 has listed itself as retired, a backup there gives {said(backup)}")

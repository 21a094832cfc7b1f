import sys; sys.dont_write_bytecode = True
from core import *
from concurrent.futures import ThreadPoolExecutor

# Four small jobs of one host begin together, each at another site. In the control they all go to one.
with cluster(sites=4, shaped=True) as c:
    profile = c.work / "web.profile"
    c.must(0, "host", "add", "web", "--out", profile)
    c.must(0, "quota", "set", "web", "--host", "web", "--nightly", f"{5 * MB}B")
    until("every site has the quota", lambda: all(c.ask(site, "quota", "list") for site in c.sites))
    trees = [random_tree(c.work / f"tree{n}", 4, MB) for n in c.sites]
    with ThreadPoolExecutor(4) as pool:
        replies = list(pool.map(lambda n: c.call(0 if CONTROL else n, "backup", trees[n], "--dataset", f"job{n}", profile=profile, cache="web"), c.sites))
    saved = 4 * sum(reply.rc == 0 for reply in replies)
    verdict(saved <= 5, f"jobs at once saved {saved} MB under a quota of 5 MB, with the sites in contact")

"""Two running sites have the long trash period, and two commands retire them at once. CONTROL: one after the other."""

import sys; sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from common import *

with cluster(sites=3, trash="2160h", shaped=True, start=False) as c:
    for node in c.nodes:
        config = c.config(0, node)
        config.write_text(re.sub(r"(?m)^trash = .*$", "trash = '2s'", config.read_text()))
    c.start()
    forgotten = c.backup(0, documents(c.work / "tree"), "web", "--wait-for", "all")
    c.must(0, "forget", forgotten)
    time.sleep(5)
    with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
        exits = list(pool.map(lambda site: c.call(0, "site", "retire", site, "--force").rc, ["s1", "s2"]))
    time.sleep(8)
    freed = c.call(0, "gc", as_json=False).out.strip()
    undeletes = [c.call(site, "undelete", forgotten).rc for site in c.sites]
    verdict(0 in undeletes, f"the retirements exit {exits}; gc says '{freed[:40]}'; undelete at each site exits {undeletes}")

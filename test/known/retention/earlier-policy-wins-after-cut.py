"""During a cut, a policy is set too short at one site, and corrected afterwards at the other. CONTROL: no cut."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2, trash=WEEK) as c:
    tree = documents(c.work / "tree", size=20_000)
    made = nights(c, 6, tree, "web", "--wait-for", "all")
    set_policy(c, "--keep-last", "50")
    time.sleep(2)
    c.isolate(1, cut=not CONTROL)
    nights(c, 3, tree, "db", site=1)
    set_policy(c, "--keep-last", "1", site=1)
    time.sleep(2)
    set_policy(c, "--keep-last", "100", site=0)
    c.isolate(1, cut=False)
    until("the sites agree", lambda: c.listed(0) == c.listed(1) and c.must(0, "policy", "list") == c.must(1, "policy", "list"))
    apply_policy(c)
    kept = c.listed(0) & set(made)
    verdict(len(kept) == len(made), f"the last command said --keep-last 100; the mesh has {c.must(0, 'policy', 'list')['policies'][0]['keep']}, and kept {len(kept)} of {len(made)}")

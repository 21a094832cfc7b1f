"""One quota is changed at two sites that are cut off from each other. CONTROL: the second change has a name of its own."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2) as c:
    c.isolate(1)
    c.must(0, "quota", "set", "fleet", "--host", "web-*", "--nightly", "1GiB")
    c.must(1, "quota", "set", "other" if CONTROL else "fleet", "--host", "db-*", "--nightly", "9GiB")
    c.isolate(1, cut=False)
    until("the sites agree", lambda: c.must(0, "quota", "list") == c.must(1, "quota", "list"))
    said = c.call(0, "quota", "list", as_json=False)
    verdict(all(pattern in said.out + said.err for pattern in ("web-*", "db-*")), f"the quotas are: {' '.join(said.out.split())}")

import sys; sys.dont_write_bytecode = True
from ops import *

# A retired site runs, and is the first in the administrator's profile. The commands have no --site, as in the manual.
# In the control the retired site is the second.
with cluster(sites=2, trash="168h") as c:
    retired, member = (1, 0) if CONTROL else (0, 1)
    snapshot = c.backup(member, tree(c, "tree"), "web", "--wait-for", "all")
    c.must(member, "site", "retire", f"s{retired}", "--force")
    until("the site knows that it is retired", lambda: "retired" in str(c.status(retired).get("problems")))
    hold = c.call(member, "hold", snapshot, site=None)
    adds = [c.call(member, "site", "add", f"s{retired}", "--kit", c.kit, site=None) for _ in range(3)]
    verdict(hold.rc == 0 and adds[-1].rc == 0, f"`hold` exits {hold.rc}; `site add` exits {[r.rc for r in adds]}: {adds[-1].err.strip()}")

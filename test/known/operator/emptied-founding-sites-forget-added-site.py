import sys; sys.dont_write_bytecode = True
from ops import *

# Both founding sites lose their data, and start again with their own node folders. The site that was added later has the only
# copies, and is cut off. In the control only one founding site loses its data.
with cluster(sites=2) as c:
    c.must(0, "site", "add", "s2", *[c.address(2, node) for node in c.nodes], "--kit", c.kit)
    c.start_site(2)
    c.wait_healthy(2)
    snapshot = c.backup(0, tree(c, "tree"), "web", "--wait-for", "all")
    time.sleep(3)
    c.isolate(2)
    emptied = [0] if CONTROL else [0, 1]
    for site in emptied:
        c.kill_site(site, wipe=True)
    for site in emptied:
        c.start_site(site)
    healthy = within(25, lambda: c.status(0).get("healthy"))
    listing = c.call(0, "snapshots", site=None, as_json=False)
    verdict(not healthy or snapshot in c.listed(0),
            f"s0 says healthy: {healthy}, with warnings {c.status(0)['warnings']}; `snapshots` exits {listing.rc} and says {(listing.out + listing.err).strip()[:100]!r}")

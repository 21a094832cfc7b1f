import sys; sys.dont_write_bytecode = True
from ops import *

# A site is added as the runbook says, and a host then backs up as usual. The first site fails.
# In the control the host has run `credential renew`, which the runbook does not ask for.
with cluster(sites=1) as c:
    web = c.work / "web.profile"
    c.must(0, "host", "add", "web", "--out", web)
    host = {"profile": web, "cache": "web", "site": None, "timeout": 60}
    source = tree(c, "tree")
    c.must(0, "site", "add", "s1", *(c.address(1, node) for node in c.nodes), "--kit", c.kit)
    c.start_site(1)
    c.wait_healthy(1)
    c.must(0, "backup", source, "--wait-for", "all", **host)
    snapshot = c.must(0, "backup", source, "--wait-for", "all", **host)["id"]
    assert snapshot in c.listed(1)
    if CONTROL:
        c.must(0, "credential", "renew", **host)
    c.kill_site(0)
    restore = c.call(0, "restore", snapshot, "--target", c.work / "restored", **host)
    backup = c.call(0, "backup", source, **host)
    renew = c.call(0, "credential", "renew", **host)
    named = c.call(0, "snapshots", **{**host, "site": 1})
    verdict(restore.rc == 0 and backup.rc == 0, f"with s1 healthy, restore exits {restore.rc}, backup {backup.rc} and credential renew {renew.rc}; "
                                                f"--site s1: {named.err.strip()[-80:]!r}")

"""A stolen administrator is revoked with --enrolled, which locks out a running host that they had added. CONTROL: the node that signed the host is revoked."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2, trash=WEEK) as c:
    tree, ada, web = documents(c.work / "tree"), c.work / "ada.profile", c.work / "web.profile"
    c.must(1, "operator", "add", "ada", "--role", "admin", "--out", ada)
    c.must(1, "host", "add", "web", "--out", web, profile=ada)
    c.wait_listed(nights(c, 2, tree, "web", profile=web))
    c.must(0, "expect", "web", "--within", "5s")
    if CONTROL:
        signer = next(row["issuer"] for row in c.must(0, "credential", "list") if row["name"] == "web")
        c.must(0, "credential", "revoke", "--key", signer)
    else:
        c.must(0, "credential", "revoke", "admin", "ada", "--enrolled")
    time.sleep(8)
    refused = c.call(0, "backup", tree, profile=web, cache="web").rc
    found, late = findings(c, 0, "web"), metrics(c, 0)['meshvault_hosts_with_finding{finding="late",site="s0"}']
    verdict("late" in found, f"its backups exit {refused}; report {found}, and the metrics count {late:.0f} late hosts")

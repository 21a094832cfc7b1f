import sys; sys.dont_write_bytecode = True
from ops import *

# s0-3 is down while an administrator is revoked and a host backs up. After a power cut it is the first to start, and the
# revoked profile runs the `node recover` that `status` names. In the control s0-3 went down just after the revocation.
with cluster(sites=1) as c:
    ada = c.work / "ada.profile"
    c.must(0, "operator", "add", "ada", "--role", "admin", "--out", ada)
    source = tree(c, "first")
    first = c.backup(0, source, "web")
    if not CONTROL:
        c.kill(0, 2)
    c.must(0, "credential", "revoke", "admin", "ada")
    if CONTROL:
        time.sleep(3)
        c.kill(0, 2)
    assert c.call(0, "snapshots", profile=ada, cache="ada").rc
    second = c.backup(0, tree(c, "second"), "db")
    c.kill_site(0)
    c.start_node(0, 2)
    until("s0-3 waits for the others", lambda: "node recover" in " ".join(c.status(0).get("problems", [])))
    reply = c.call(0, "node", "recover", "--without", "s0-1,s0-2", profile=ada, cache="ada")
    reads = not reply.rc and within(20, lambda: c.restores(0, first, source, profile=ada))
    c.start_node(0, 0)
    c.start_node(0, 1)
    c.wait_healthy(0)
    kept = second in c.listed(0)
    verdict(reply.rc and not reads and kept, f"the revoked profile's `node recover` exits {reply.rc}; it restores files: {reads}; "
                                             f"with all nodes back, the site is healthy and lists the last confirmed backup: {kept}")

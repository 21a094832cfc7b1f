import sys; sys.dont_write_bytecode = True
from ops import *

# A mesh moves to a new site: `site add`, wait until that is healthy, retire the first site, and stop it once `site lost` is empty.
# A snapshot was forgotten just before the new site was added. In the control it was forgotten just after.
with cluster(sites=1, trash="7d") as c:
    c.backup(0, tree(c, "web"), "web")
    source = tree(c, "db")
    snapshot = c.backup(0, source, "db")
    if not CONTROL:
        c.must(0, "forget", snapshot)
    c.must(0, "site", "add", "s1", *(c.address(1, node) for node in c.nodes), "--kit", c.kit)
    c.start_site(1)
    c.wait_healthy(1)
    if CONTROL:
        c.must(0, "forget", snapshot)
    time.sleep(10)
    retired = c.call(1, "site", "retire", "s0", "--force", as_json=False)
    assert retired.rc == 0, retired
    time.sleep(10)
    said = c.call(1, "site", "lost", as_json=False)
    if lost(c, 1) or "trash" in said.out + said.err + retired.err:
        verdict(True, f"the operator is warned: {said.out + said.err + retired.err}")
    c.kill_site(0, wipe=True)
    row = " ".join(c.call(1, "trash", as_json=False).out.splitlines()[-1].split())
    reply = c.call(1, "undelete", snapshot)
    verdict(reply.rc == 0 and c.restores(1, snapshot, source),
            f"site lost: {said.out.strip()!r}; trash: {row!r}; undelete exits {reply.rc}: {reply.err.strip()[:90]!r}")

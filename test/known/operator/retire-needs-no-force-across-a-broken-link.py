import sys; sys.dont_write_bytecode = True
from ops import *

# Only the link between s0 and s2 is down. s2 answers the administrator, its hosts and s1. In the control that link is up.
with cluster(sites=3) as c:
    files = tree(c, "tree")
    c.backup(2, files, "web", "--wait-for", "all")
    if not CONTROL:
        c.mesh.partition(0, 2)
    c.wait_listed([c.backup(2, files, "web")], sites=[1])
    assert c.ask(1, "status", site=2)["healthy"]
    reply = c.call(1, "site", "retire", "s2", site=None)
    time.sleep(5)
    backup = c.call(2, "backup", files, "--host", "web")
    verdict(reply.rc != 0, f"`site retire s2` without --force exits {reply.rc}; a backup at s2 then exits {backup.rc}")

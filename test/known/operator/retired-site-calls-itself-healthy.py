import sys; sys.dont_write_bytecode = True
from ops import *

# s2 is retired, and returns while s1 is down. In the control s1 is up.
with cluster(sites=3, trash="168h") as c:
    files = tree(c, "tree")
    c.backup(0, files, "web", "--wait-for", "all")
    c.kill_site(2)
    until("s2 is retired", lambda: c.call(0, "site", "retire", "s2").rc == 0)
    c.backup(0, files, "web", "--wait-for", "all")
    if not CONTROL:
        c.kill_site(1)
    c.start_site(2)
    until("s2 refuses backups", lambda: "retired" in c.call(2, "backup", files, "--host", "db").err)
    time.sleep(10)
    healthy, said = c.status(2)["healthy"], c.call(2, "status", as_json=False).out
    note(said)
    verdict(not healthy and "retired" in said, f"s2 refuses backups; its status is healthy: {healthy}, and says retired: {'retired' in said}")

import sys; sys.dont_write_bytecode = True
from ops import *

# The nodes of s1 have DNS names. It is cut off, confirms a backup and goes dark. It is rebuilt on other machines, and the names
# are pointed at those. Then the old machines come back. The control gives the new machines names of their own.
with cluster(sites=2, trash="168h", start=False) as c:
    hosts, c.program = c.work / "hosts", c.work / "with-hosts"
    c.program.write_text(f"""#!/bin/sh\nexec unshare -m sh -c 'mount --bind {hosts} /etc/hosts && exec "$0" "$@"' {PROGRAM} "$@"\n""")
    c.program.chmod(0o755)
    hosts.write_text("10.200.1.1 s1.example\n")
    by_number = c.address
    c.address = lambda site, node: f"s1.example:{7401 + node}" if site == 1 else by_number(site, node)
    remove(c.kit)
    c.init()
    c.start()
    c.backup(1, tree(c, "early"), "web", "--wait-for", "all")
    c.isolate(1)
    last = c.backup(1, tree(c, "late"), "db")
    c.kill_site(1)
    old = [Path(shutil.move(c.config(1, node).parent, c.work / f"old-{node}")) / "node.toml" for node in c.nodes]

    hosts.write_text("10.200.1.1 s1.example\n10.200.2.1 new.example\n" if CONTROL else "10.200.2.1 s1.example\n")
    addresses = [f"new.example:{7401 + node}" for node in c.nodes] if CONTROL else []
    c.must(0, "kit", "rebuild-site", "s1", *addresses, "--kit", c.kit, site=None)
    for node in c.nodes:
        c.start_node(2, node, config=c.config(1, node))
    until("the rebuilt site is healthy", lambda: (c.ask(2, "status", site=1, cache="new") or {}).get("healthy"))

    c.isolate(1, cut=False)
    for node in c.nodes:
        c.start_node(1, node, config=old[node])
    copied = within(20, lambda: last in c.listed(0))
    statuses = [c.must(0, "status"), c.must(2, "status", site=1, cache="new")]
    said = [line for status in statuses for line in (status["problems"] or []) + (status["warnings"] or [])]
    note(*(c.log(1, node).read_text().splitlines()[-1] for node in c.nodes))
    verdict(copied or any("old machine" in line for line in said),
            f"the old machines' last backup is copied: {copied}; healthy: {[s['healthy'] for s in statuses]}; status says {said}")

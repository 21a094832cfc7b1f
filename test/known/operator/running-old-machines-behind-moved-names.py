import sys; sys.dont_write_bytecode = True
from ops import *

# The nodes of s1 have DNS names. It is cut off, and keeps running. It is rebuilt on other machines, and the names are pointed
# at those. Then the old machines' link returns, and hosts back up at the new ones. The control gives those names of their own.
with cluster(sites=2, start=False) as c:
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
    c.backup(1, tree(c, "late"), "db")

    c.kit = shutil.copytree(c.kit, c.work / "offline-kit", ignore=shutil.ignore_patterns("nodes"))
    c.admin = c.kit / "admin.profile"
    hosts.write_text("10.200.1.1 s1.example\n10.200.2.1 new.example\n" if CONTROL else "10.200.2.1 s1.example\n")
    addresses = [f"new.example:{7401 + node}" for node in c.nodes] if CONTROL else []
    c.must(0, "kit", "rebuild-site", "s1", *addresses, "--kit", c.kit, site=None)
    for node in c.nodes:
        c.start_node(2, node, config=c.config(1, node))
    status = lambda: c.ask(2, "status", site=1, cache="new") or {}
    until("the rebuilt site is healthy", lambda: status().get("healthy"))

    c.mesh.heal(0, 1)
    time.sleep(20)
    fresh = {c.must(2, "backup", tree(c, f"night{i}"), "--host", "app", site=1, cache="new")["id"] for i in range(3)}
    within(30, lambda: fresh <= c.listed(0) and status().get("healthy"))
    copied, problems = len(fresh & c.listed(0)), status()["problems"]
    verdict(copied == 3 and not problems, f"s0 has {copied} of the rebuilt site's 3 new backups, and calls "
                                          f"{len(fresh & set(lost(c, 0)))} of them lost; that site says {problems}")

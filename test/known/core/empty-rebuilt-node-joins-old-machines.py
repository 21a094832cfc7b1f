import sys; sys.dont_write_bytecode = True
from core import *

# A site has grown from three nodes to seven, and is lost. It is rebuilt empty on its first three machines, and confirms a backup.
# The other four turn out to have their data. After a power cut they start first, and one of the three has lost its disk.
# The operator stops the old machines one by one, as status says. In the control no disk is lost.
with cluster(sites=2) as c:
    founders, added = [0, 1, 2], [3, 4, 5, 6]

    def voters():
        return {int(node["name"].split("-")[1]) - 1 for node in c.status(0).get("nodes", []) if node.get("voter")}

    def power_cut():
        for (site, _), process in c.running.items():
            if site == 0:
                process.kill()
        c.kill_site(0)

    for node in added:
        c.must(0, "node", "add", f"s0-{node + 1}", c.address(0, node), "--kit", c.kit)
        c.start_node(0, node)
    until("there are seven nodes", lambda: len(c.status(0).get("nodes", [])) == 7 and len(voters()) == 5)
    for node in founders:  # Restarts hand the votes to other nodes.
        c.kill(0, node, sig=signal.SIGTERM)
        until("its vote has moved", lambda node=node: node == 2 or len(now := voters()) == 5 and node not in now)
    for node in founders:
        c.start_node(0, node)
    until("the added nodes vote", lambda: len(now := voters()) == 5 and set(added) <= now)
    c.wait_healthy(0)
    c.backup(0, random_tree(c.work / "early", 3, 50_000), "early", "--wait-for", "all")

    power_cut()
    for node in founders:
        remove(c.data(0, node))
    c.must(0, "kit", "rebuild-site", "s0", *(f"s0-{node + 1}={c.address(0, node)}" for node in founders), "--kit", c.kit, site=None)
    c.start_site(0)
    c.wait_healthy(0)
    c.isolate(0)
    files = random_tree(c.work / "web", 4, 100_000)
    snapshot = c.backup(0, files, "web")

    power_cut()
    c.isolate(0, cut=False)
    if not CONTROL:
        remove(c.data(0, 0))
    for node in added:
        c.start_node(0, node)
    time.sleep(15)
    for node in founders:
        c.start_node(0, node)
        time.sleep(2)
    time.sleep(5)
    print(c.status(0).get("problems"))
    for node in added:
        c.kill(0, node, sig=signal.SIGTERM)
        time.sleep(4)
    copied = within(30, lambda: snapshot in c.listed(1))
    status = c.status(0)
    aside = sorted(str(path.relative_to(c.work)) for path in c.work.glob("site0/*/set-aside*"))
    verdict(copied and c.restores(1, snapshot, files), f"the confirmed backup has reached s1: {copied}; s0 lists it: {snapshot in c.listed(0)}; "
            f"{aside}; status says {status.get('problems')}")

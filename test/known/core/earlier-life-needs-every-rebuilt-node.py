import sys; sys.dont_write_bytecode = True
from core import *

# A site has grown from three nodes to seven, and is lost. It is rebuilt empty on its first three machines, and the other four
# turn out to have their data. The operator does what status says to get that back, but s0-3 stays down. In the control it starts too.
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

    power_cut()
    for node in founders:
        remove(c.data(0, node))
    c.must(0, "kit", "rebuild-site", "s0", *(f"s0-{node + 1}={c.address(0, node)}" for node in founders), "--kit", c.kit, site=None)
    c.start_site(0)
    c.wait_healthy(0)
    for node in added:
        c.start_node(0, node)
    until("status names both ways", lambda: "formed afresh without s0-4, s0-5, s0-6, s0-7" in str(c.status(0).get("problems")))

    for node in founders:
        c.kill(0, node, wipe=True, sig=signal.SIGTERM)
    for node in founders if CONTROL else founders[:2]:
        c.start_node(0, node)
    until("they are up", lambda: [node["state"] for node in c.status(0).get("nodes", [])].count("up") == 6 + CONTROL, 60)
    time.sleep(10)
    files = random_tree(c.work / "web", 4, 100_000)
    saves = within(20, lambda: c.call(0, "backup", files, "--host", "web", timeout=30).rc == 0)
    verdict(saves, f"{6 + CONTROL} of seven nodes are up, and s0 takes a backup: {saves}; {c.status(0).get('problems')}")

import sys; sys.dont_write_bytecode = True
from ops import *

# Three machines of five survive with their data. `kit rebuild-site` gives them new addresses, and they all start.
# In the control they keep their addresses.
with cluster(sites=1, nodes=5) as c:
    c.backup(0, tree(c, "web"), "web")
    c.kill_site(0)
    c.must(0, "kit", "rebuild-site", "s0", *[c.address(0, n if CONTROL else n + 10) for n in range(3)], "--kit", c.kit, site=None)
    for node in range(3):
        c.start_node(0, node)
    until("the nodes have met", lambda: "--without s0-4,s0-5" in str(c.status(0).get("problems")))
    time.sleep(10)
    assert all(process.poll() is None for process in c.running.values())
    status = c.must(0, "status")
    down = [n["name"] for n in status["nodes"] if n["state"] == "down"]
    verdict(down == ["s0-4", "s0-5"], f"s0-1, s0-2 and s0-3 are running, and status says that these are down: {down}")

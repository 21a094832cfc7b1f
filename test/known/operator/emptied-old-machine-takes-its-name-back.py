import sys; sys.dont_write_bytecode = True
from ops import *

# s0-2 is replaced at a new address. Its old machine is repaired, and comes up with an empty data folder.
# The replacement is then restarted as the runbook says. In the control the old machine still has its data.
with cluster(sites=1) as c:
    c.backup(0, tree(c, "web"), "web")
    shutil.copytree(c.config(0, 1).parent, c.work / "old")
    c.kill(0, 1, wipe=not CONTROL)
    c.must(0, "node", "replace", "s0-2", c.address(0, 3), "--kit", c.kit)

    def serves_at():
        s = c.status(0)
        return next(n["address"] for n in s["nodes"] if n["name"] == "s0-2") if s.get("healthy") else None

    c.start_node(0, 3, config=c.config(0, 1))
    until("the replacement has joined", lambda: serves_at() == c.address(0, 3))
    c.start_node(0, 1, config=c.work / "old" / "node.toml")
    time.sleep(5)
    until("it is safe to stop a node", lambda: c.status(0).get("safe_to_stop_a_node"))
    c.kill(0, 3, sig=signal.SIGTERM)
    time.sleep(10)
    c.start_node(0, 3, config=c.config(0, 1))
    back = within(25, lambda: serves_at() == c.address(0, 3))
    verdict(back, f"s0-2 serves at {serves_at()}, and its replacement at {c.address(0, 3)} says: "
                  f"{c.log(0, 3).read_text().splitlines()[-1].split('reason=')[-1][:150]}")

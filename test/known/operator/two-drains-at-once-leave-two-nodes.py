import sys; sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from ops import *

# Two nodes of four are drained at the same moment, as a tool that runs a command for each machine does. In the control
# they are drained one after the other.
with cluster(sites=1, nodes=4) as c:
    c.backup(0, tree(c, "tree", 10, 1_000_000), "web")
    names = ["s0-3", "s0-4"]
    for _ in range(5 if CONTROL else 150):
        with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
            codes = list(pool.map(lambda name: c.call(0, "node", "drain", name).rc, names))
        if codes == [0, 0]:
            break
        for name in names:
            c.must(0, "node", "drain", name, "--undo")
    staying = [n["name"] for n in c.status(0)["nodes"] if not n.get("draining")]
    reply = c.call(0, "backup", tree(c, "next"), "--host", "web", timeout=40)
    verdict(len(staying) >= 3 and reply.rc == 0, f"the drains exit {codes}, and {len(staying)} nodes stay; the next backup exits {reply.rc}, "
                                                 f"and the site has {c.status(0)['storage']['spares']} spare(s)")

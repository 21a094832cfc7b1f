"""Two hosts have one folder that they never could read. A second, small one becomes unreadable, and the next day the
folder above it is renamed. On one host it has mode 644. On the other, the renamed folder then becomes unreadable too.
CONTROL: nothing is renamed."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    program, last = without_privilege(c), {}
    for host, mode, mode_above in ("listable", 0o644, 0o755), ("enclosed", 0, 0):
        tree = documents(c.work / host, files=100, size=20_000)
        (tree / "never").mkdir(mode=0)
        above = tree / "sales"
        contracts = documents(above / "contracts", files=5, size=20_000)
        last[host] = nights(c, 4, tree, host, program=program)[-1]
        contracts.chmod(mode)
        nights(c, 1, tree, host, program=program)
        if not CONTROL:
            above = above.rename(tree / "sales-europe")
        nights(c, 1, tree, host, program=program)
        above.chmod(mode_above)
        nights(c, 3, tree, host, program=program)
    set_policy(c, "--keep-last", "3")
    apply_policy(c)
    kept = c.listed(0)
    judge_items([(id in kept, f"{host}: the last copy {'stays' if id in kept else 'has expired'}") for host, id in last.items()])

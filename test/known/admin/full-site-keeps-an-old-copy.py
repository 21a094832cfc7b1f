"""A job has two nights of 110 MB, and a policy keeps one. s1 has room for either, but not for both.

In the control it has room for both.
"""

import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, random_tree, remove, until, verdict, within  # noqa: E402

with cluster(sites=2, start=False) as c:
    for node in c.nodes:
        config = c.config(1, node)
        config.write_text(f'capacity = "{400 if CONTROL else 200}MB"\n' + config.read_text())
    c.start()
    until("the policy is set", lambda: c.call(0, "policy", "set", "p", "--host", "db", "--keep-last", "1", "--force").rc == 0)
    until("the floor is off", lambda: c.call(0, "policy", "floor", "--host", "db", "--off", "--kit", c.kit).rc == 0)
    c.wait_listed([c.backup(0, random_tree(c.work / "db", files=11, size=10_000_000), "db")])
    remove(c.work / "db")
    new = c.backup(0, random_tree(c.work / "db", files=11, size=10_000_000), "db")

    def caught_up() -> bool:
        c.call(0, "policy", "apply")
        c.call(1, "gc", timeout=20)
        return new in c.listed(1)

    arrived = within(45, caught_up)
    verdict(arrived, f"s1 {'has' if arrived else 'lacks'} the job's newest snapshot")

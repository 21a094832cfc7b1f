"""24 clients send small PUTs to the leader, which then loses its link to the site's other nodes. Each must get its 503 soon.
In the control they begin after the cut."""

import itertools
import os
import threading
import time
from collections.abc import Sequence
from typing import Any
import sys, pathlib; sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from buckets import Buckets
from case import *
from mesh import Process

CLIENTS, FIRST_PORT = 24, 7401

with cluster(sites=1, start=False) as c:
    spawn = c.mesh.spawn

    def spawn_in_group(site: int, argv: Sequence[object], **more: Any) -> Process:
        """Each node runs with its port as its group, which tells whose a packet is."""
        if argv[1] == "serve":
            argv = ["setpriv", "--keep-groups", "--regid", FIRST_PORT - 1 + int(pathlib.Path(str(argv[3])).parent.name.split("-")[1]), *argv]
        return spawn(site, argv, **more)

    setattr(c.mesh, "spawn", spawn_in_group)
    c.start()
    b, victim = Buckets(c), int(c.status(0)["leader"].split("-")[1]) - 1
    answers: list[tuple[float, int]] = []
    done, numbers = threading.Event(), itertools.count()

    def client() -> None:
        while not done.is_set():
            began = time.monotonic()
            status = b.request(0, "PUT", f"/files/{next(numbers)}", os.urandom(16_000), node=victim)[0]
            answers.append((time.monotonic() - began, status))
            if status != 200:
                time.sleep(.5)

    def cut() -> None:
        rules = "".join(f"meta skgid {FIRST_PORT + a} tcp dport {FIRST_PORT + to} meta mark set 7\n"
                        for a, to in itertools.permutations(c.nodes, 2) if victim in (a, to))
        c.mesh.run(0, ["nft", "-f", "-"], input="table inet cut {\nchain out {\ntype filter hook output priority 0;\n%s}\n"
                   "chain in {\ntype filter hook input priority 0;\nmeta mark 7 drop\n}\n}\n" % rules)

    b.must(0, "PUT", "/files", node=victim)
    if CONTROL:
        cut()
    clients = [threading.Thread(target=client) for _ in range(CLIENTS)]
    for thread in clients:
        thread.start()
    time.sleep(3)
    if not CONTROL:
        cut()
    time.sleep(12)
    done.set()
    b.must(0, "PUT", "/files/elsewhere", node=(victim + 1) % 3)
    for thread in clients:
        thread.join()
    slow, statuses = sum(took > 25 for took, _ in answers), {status for _, status in answers}
    verdict(not slow and 503 in statuses and statuses <= {200, 503},
            f"{slow} of {CLIENTS} clients waited over 25 s for an answer; the longest wait was {max(answers)[0]:.1f} s; statuses {sorted(statuses)}")

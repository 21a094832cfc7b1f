"""A backup is under way when every packet between its host and its site is lost. It must move on before the patience for a
crowd has run out, and say why. In the control the link only becomes slow, with a long queue, and the backup must stay."""

import re
import threading
import sys, pathlib; sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *

HOST = 2  # a namespace without a site

with cluster(sites=2) as c:
    source = random_tree(c.work / "source", 12, 500_000)
    c.mesh.set_link(HOST, 0, mbit=6, rtt_ms=20)

    def strike() -> None:
        if CONTROL:
            c.mesh.set_direction(HOST, 0, mbit=0.5, delay_ms=10, queue_ms=4000)
        else:
            c.mesh.partition(HOST, 0)

    threading.Timer(4, strike).start()
    reply = c.call(HOST, "backup", source, "--host", "web", site=None, as_json=False, timeout=600)
    assert reply.rc == 0, reply.err
    left = re.search(r"site s0 is unreachable: (.*); trying s1", reply.err)
    waited = re.fullmatch(r"nothing has come from it for (\d+)s, and it takes no connection", left[1]) if left else None
    verdict(not left if CONTROL else waited and int(waited[1]) < 25, f"the backup took {reply.seconds:.1f} s, 4 of them before the fault: {left[0] if left else 'it stayed'}")

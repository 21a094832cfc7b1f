"""restore-hosts --verify --delete over an earlier run, where a newer job lies inside an older one. CONTROL: beside it."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    srv, target = documents(c.work / "srv", 3, 1000), c.work / "target"
    c.backup(0, srv, "web")
    c.backup(0, documents(c.work / "db" if CONTROL else srv / "db", 3, 1000), "web")
    c.must(0, "restore-hosts", "web", "--target", target)
    back = target / "web/default" / srv.relative_to("/")
    (back / "doc0.txt").write_bytes(b"")  # as a power cut can leave a file that was not synced
    (back / "stray").touch()
    again = c.call(0, "restore-hosts", "web", "--target", target, "--verify", "--delete", as_json=False)
    verdict(again.rc != 0 or identical(srv, back),
            f"exit {again.rc}, {again.out.splitlines()[-1]}; doc0.txt has {(back / 'doc0.txt').stat().st_size} of 1000 bytes, "
            f"and the stray file is {'there' if (back / 'stray').exists() else 'gone'}")

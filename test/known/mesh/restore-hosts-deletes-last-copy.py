#!/usr/bin/env python3
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, verdict  # noqa: E402

with cluster(sites=2) as c:
    srv, out = c.work / "srv", c.work / "out"
    srv.mkdir()
    (srv / "conf").write_text("text")
    c.mesh.partition(0, 1)
    c.must(1, "backup", "--host", "web", "--stdin", "--stdin-filename", srv / "shop.sql", cache="web", input="orders")
    c.backup(0, srv, "web")
    command = ("restore-hosts", "web", "--target", out, "--delete")
    c.must(2, *command, site=None)
    assert list(out.rglob("shop.sql")), "the first run did not restore the dump"
    if not CONTROL:
        c.kill_site(1, wipe=True)
    again = c.call(2, *command, site=None, as_json=False)
    print(again.out, again.err, file=sys.stderr)
    kept = bool(list(out.rglob("shop.sql")))
    verdict(kept, f"the second run exits {again.rc}, and the recovered dump is {'still there' if kept else 'deleted'}")

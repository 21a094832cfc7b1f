"""s1 keeps its trash for 90 days and s0 for 2 s. Each is rebuilt in turn, as the manual asks. CONTROL: both keep it for 90 days."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=2, trash="2160h", start=False) as c:
    for node in () if CONTROL else c.nodes:
        config = c.config(0, node)
        config.write_text(re.sub(r"(?m)^trash = .*$", "trash = '2s'", config.read_text()))
    c.start()
    tree = documents(c.work / "tree")
    forgotten = c.backup(0, tree, "web", "--wait-for", "all")
    c.must(0, "forget", forgotten)
    time.sleep(8)
    for site in c.sites:
        until("nothing is only there", lambda: all(p["in_contact"] and not p["only_there"] for p in c.status(1 - site)["peers"]))
        c.kill_site(site, wipe=True)
        c.start_site(site)
        c.wait_healthy(site)
        time.sleep(10)
    offered = "for 90d" in c.must(1, "trash", as_json=False)
    undelete = c.call(1, "undelete", forgotten)
    restored = within(10, lambda: forgotten in c.listed(1)) and c.restores(1, forgotten, tree)
    verdict(restored, f"trash offers it for 90 days: {offered}; undelete exits {undelete.rc} {undelete.err.strip()[:90]}; it restores: {restored}")

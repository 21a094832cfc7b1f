import sys; sys.dont_write_bytecode = True
from core import *

# s1 keeps its trash for 90 days, and s0 for two seconds. A snapshot is forgotten by mistake. Then s1 loses its disks and
# rebuilds, trash included. s1 once came by `site add`. In the control it is a founder of the mesh.
with cluster(sites=2 if CONTROL else 1, trash="2s", start=False) as c:
    if CONTROL:
        for node in c.nodes:
            set_trash(c.config(1, node), "90d")
    c.start()
    if not CONTROL:
        c.must(0, "site", "add", "s1", *[c.address(1, node) for node in c.nodes], "--trash", "90d", "--kit", c.kit)
        c.start_site(1)
        c.wait_healthy(1)
    files = random_tree(c.work / "db", 5, 200_000)
    trial, snapshot = (c.backup(0, files, host, "--wait-for", "all") for host in ("trial", "db"))
    c.must(0, "forget", trial, snapshot)
    until("s0 has released both", lambda: [t["released"] for t in c.must(0, "trash")] == [True, True])
    time.sleep(2)
    c.must(1, "undelete", trial)  # That works before the rebuild.

    c.kill_site(1, wipe=True)
    c.start_site(1)
    c.wait_healthy(1)
    print(c.call(1, "trash", as_json=False).out)
    days = [round(t["left_s"] / 86400) for t in c.must(1, "trash")]
    replies = [c.call(site, "undelete", snapshot) for site in (1, 0)]
    print(*map(said, replies), said(c.call(1, "hold", snapshot)), sep="\n")
    back = within(15, lambda: snapshot in c.listed(1)) and c.restores(1, snapshot, files)
    verdict(back, f"s1 is healthy again and its trash shows {days} days left; undelete there: {said(replies[0])}; at s0: exit {replies[1].rc}")

import sys; sys.dont_write_bytecode = True
from core import *

# s2 keeps its trash for 90 days, and runs throughout. One link, s0 to s2, is down for a few seconds, while s1 hears both.
# An administrator's profile forgets a snapshot and retires s2. In the control the link stays up.
with cluster(sites=3, trash="2s", start=False) as c:
    for node in c.nodes:
        set_trash(c.config(2, node), "90d")
    c.start()
    files = random_tree(c.work / "db", 5, 200_000)
    snapshot = c.backup(0, files, "db", "--wait-for", "all")
    c.must(0, "forget", snapshot)
    until("s2 has it in its trash", lambda: c.must(2, "trash"))

    if not CONTROL:
        c.mesh.partition(0, 2)
    plain = c.call(0, "site", "retire", "s2")
    forced = c.call(0, "site", "retire", "s2", "--force")
    c.mesh.heal(0, 2)
    print(f"without --force: {said(plain)}\nwith it: {said(forced)}")
    time.sleep(8)
    c.must(0, "gc")

    days = [round(t["left_s"] / 86400) for t in c.must(2, "trash")]
    exits = [c.call(site, "undelete", snapshot).rc for site in c.sites]
    if all(exits):  # The refusal at s2 says to do this.
        c.must(0, "site", "add", "s2", "--kit", c.kit)
        time.sleep(6)
        exits += [c.call(site, "undelete", snapshot).rc for site in c.sites]
    back = within(15, lambda: snapshot in c.listed(2)) and c.restores(2, snapshot, files)
    verdict(back, f"`site retire s2 --force` exits {forced.rc}; s2's trash showed {days} days left; "
                  f"undelete at each site, and again after `site add`, exits {exits}; the snapshot {'restores' if back else 'is gone'}")

import sys; sys.dont_write_bytecode = True
import re
from ops import *

# s1 keeps its trash for 90 days, so it can't be retired while it runs. Without the kit, and without touching a machine,
# a mesh's administrator revokes its nodes and then retires it. In the control the nodes are not revoked.
with cluster(sites=2, trash="2s", start=False) as c:
    for node in c.nodes:
        c.config(1, node).write_text(re.sub(r"(?m)^trash = .*", "trash = '90d'", c.config(1, node).read_text()))
    c.start()
    files = tree(c, "db")
    snapshot = c.backup(0, files, "db", "--wait-for", "all")
    stolen = {"profile": shutil.copy(c.admin, c.work / "stolen.profile")}

    c.must(0, "forget", snapshot, **stolen)
    until("s1 has heard", lambda: c.ask(1, "trash"))
    until("s0 knows the nodes", lambda: len(c.must(0, "credential", "list", "node")) == 6)
    for node in [] if CONTROL else c.nodes:
        c.must(0, "credential", "revoke", "node", f"s1-{node + 1}", **stolen)
    time.sleep(8)
    retired = c.call(0, "site", "retire", "s1", "--force", **stolen).rc == 0
    time.sleep(5)
    c.must(0, "gc", **stolen)
    assert all(process.poll() is None for process in c.running.values())

    # The owner gives s1 new credentials, on the disks that it has.
    c.kill_site(1, sig=signal.SIGTERM)
    c.must(0, "kit", "rebuild-site", "s1", "--kit", c.kit, site=None)
    c.start_site(1)
    until("s1 is in contact", lambda: any(peer["in_contact"] for peer in c.status(1).get("peers", [])))
    time.sleep(5)
    days = [round(t["left_s"] / 86400) for t in c.must(1, "trash")]
    tries = [c.call(site, "undelete", snapshot) for site in (0, 1)]
    if retired and all(said.rc for said in tries):  # The refusal at s1 says to do this.
        c.must(0, "site", "add", "s1", "--kit", c.kit)
        time.sleep(6)
        tries += [c.call(site, "undelete", snapshot) for site in (0, 1)]
    note(*(said.err for said in tries))
    back = within(15, lambda: snapshot in c.listed(1)) and c.restores(1, snapshot, files)
    verdict(back, f"s1 was {'' if retired else 'not '}retired, and its trash showed {days} days left; undelete at s0 and s1, and again after "
                  f"`site add`, exits {[said.rc for said in tries]}; the snapshot {'restores' if back else 'is gone'}")

from common import *

with cluster(sites=2) as c:
    c.mesh.set_link(0, 1, mbit=20 if CONTROL else 0.15, rtt_ms=250)
    c.backup(1, random_tree(c.work / "tree", 60, MB), "web")
    time.sleep(10)  # The link fills with the snapshot's data.
    for attempt in range(8):
        until("s1 is in contact", lambda: c.status(0)["peers"][0]["in_contact"])
        retire = c.call(0, "site", "retire", "s1")
        if retire.rc == 0:
            break
    in_contact = all(site["in_contact"] for site in c.must(0, "site", "list")["sites"])
    verdict(retire.rc != 0, f"`site retire s1` without --force: {said(retire)}; s1 is in contact: {in_contact}")

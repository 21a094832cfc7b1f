import sys; sys.dont_write_bytecode = True
from ops import *

# A mesh's only site restarts with its own disks and node folders, but --data names an empty folder, as after a slip in the
# unit that all nodes share. A host backs up, and the slip is mended. In the control the usual path is the one that is empty.
with cluster(sites=1, start=False) as c:
    for node in c.nodes:
        c.options[0, node] = ["--disk", c.work / f"disk{node}"]
    c.start()
    c.backup(0, tree(c, "first"), "web")
    time.sleep(3)
    c.kill_site(0, sig=signal.SIGTERM)
    usual = c.data
    if CONTROL:
        (c.work / "site0").rename(c.work / "away")
    else:
        c.data = lambda site, node: c.work / "other" / f"node{node}"
    c.start_site(0)
    healthy = within(20, lambda: c.status(0).get("healthy"))
    files = tree(c, "second")
    reply = c.call(0, "backup", files, "--host", "web", timeout=20)
    if reply.rc:
        verdict(not healthy, f"the site takes no backup, and says {c.status(0).get('problems')}")
    c.kill_site(0, sig=signal.SIGTERM)
    c.data = usual
    c.start()
    kept = c.restores(0, json.loads(reply.out.splitlines()[-1])["id"], files)
    verdict(kept, f"the site forms afresh, says healthy: {healthy}, and confirms a backup, which is {'kept' if kept else 'gone'} once --data is right again")

import sys; sys.dont_write_bytecode = True
import threading
from ops import *

# s0 is rebuilt at new addresses while its old machines run and take backups, as when it was only cut off, or is being moved.
# They stand down, and s1 copies all that they have. In the control they are off while the new ones start, and come back afterwards.
with cluster(sites=2) as c:
    c.mesh.set_link(0, 1, mbit=20, rtt_ms=150)
    old = {"profile": shutil.copy(c.admin, c.work / "old.profile"), "cache": "old"}
    for node in c.nodes:
        shutil.copytree(c.config(0, node).parent, c.work / f"old{node}")
    saved, done = set(), threading.Event()

    def back_up(host):
        while not done.wait(0.3):
            if reply := c.ask(0, "backup", tree(c, host, files=2), "--host", host, site=None, profile=old["profile"], cache=host):
                saved.add(reply["id"])

    def start_old():
        for node in c.nodes:
            c.start_node(0, node, config=c.work / f"old{node}" / "node.toml")

    def says():
        return str((c.ask(0, "status", timeout=20, **old) or {}).get("problems"))

    hosts = [threading.Thread(target=back_up, args=(host,), daemon=True) for host in "abc"]
    for host in hosts:
        host.start()
    until("backups are coming", lambda: len(saved) > 5)
    if CONTROL:
        c.kill_site(0)
    c.must(0, "kit", "rebuild-site", "s0", *[c.address(0, node + 10) for node in c.nodes], "--kit", c.kit, site=None)
    for node in c.nodes:
        c.start_node(0, node + 10, config=c.config(0, node))
    if CONTROL:
        time.sleep(10)
        start_old()
    until("the old machines stand down", lambda: "old machines" in says())
    time.sleep(5)
    done.set()
    for host in hosts:
        host.join()
    c.wait_listed(saved, [1])

    dismissed, said = within(30, lambda: "stop them for good" in says()), says()
    if not dismissed:
        note("report there:", c.call(0, "report", **old).err)
        for node in c.nodes:
            c.kill(0, node, sig=signal.SIGTERM)
        start_old()
        note("dismissed after a restart:", within(20, lambda: "stop them for good" in says()))
    verdict(dismissed, f"s1 lists all {len(saved)} snapshots, and the old machines say: {said.split('; ', 1)[-1][:90]}")

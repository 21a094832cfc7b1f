import sys; sys.dont_write_bytecode = True
from ops import *

# A mesh's only site is upgraded from ab4c962, and its data folders move to flash as docs/deployment.md says. At the first
# start the flash is not mounted, and a minute later it is. In the control it is mounted from the start.
with cluster(sites=1, program=PREVIOUS) as c:
    files = tree(c, "tree", 20, 1_000_000)
    snapshot = c.backup(0, files, "web")
    c.kill_site(0, sig=signal.SIGTERM)
    c.program = PROGRAM
    disks = [c.work / f"disk{node}" / "shards" for node in c.nodes]
    for node, disk in enumerate(disks):
        disk.parent.mkdir()
        (c.data(0, node) / "shards").rename(disk)
        c.options[0, node] = ["--disk", disk]
        if not CONTROL:
            c.data(0, node).rename(c.work / f"flash{node}")

    def megabytes():
        sizes = subprocess.run(["du", "-sm", *disks], capture_output=True, text=True).stdout
        return sum(int(line.split()[0]) for line in sizes.splitlines())

    before = megabytes()
    c.start_site(0)
    within(60, lambda: megabytes() <= len(disks))
    note("status:", {key: c.status(0).get(key) for key in ("healthy", "problems", "warnings")})
    c.kill_site(0, sig=signal.SIGTERM)
    after = megabytes()
    if not CONTROL:
        for node in c.nodes:
            remove(c.data(0, node))
            (c.work / f"flash{node}").rename(c.data(0, node))
    c.start_site(0)
    until("the site has a leader", lambda: c.status(0).get("leader"))
    within(10, lambda: c.status(0).get("healthy"))
    back = c.restores(0, snapshot, files, timeout=40)
    verdict(back, f"the disks went from {before} to {after} MB; with the flash mounted, the snapshot {'restores' if back else 'does not restore'}")

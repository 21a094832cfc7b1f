import sys; sys.dont_write_bytecode = True
from ops import *

# Under ab4c962 each node had a disk mounted at shards/. The site is upgraded onto new --disk folders, and the old disks are
# mounted 15 s late. In the control they are mounted in time.
with cluster(sites=1, program=PREVIOUS) as c:
    files = tree(c, "tree", 20, 1_000_000)
    snapshot = c.backup(0, files, "web")
    c.kill_site(0, sig=signal.SIGTERM)
    c.program = PROGRAM

    def mount():
        for node in c.nodes:
            subprocess.run(["mount", "--bind", c.work / f"old{node}", c.data(0, node) / "shards"], check=True)
            c.undo.callback(subprocess.run, ["umount", "-l", c.data(0, node) / "shards"])

    for node in c.nodes:
        (c.data(0, node) / "shards").rename(c.work / f"old{node}")
        (c.data(0, node) / "shards").mkdir()
        c.options[0, node] = ["--disk", c.work / f"new{node}"]
    if CONTROL:
        mount()
    c.start_site(0)
    time.sleep(15)
    status = c.status(0)
    states = {disk["state"] for node in status["nodes"] for disk in node["disks"]}
    if not CONTROL:
        mount()
    back = within(40, lambda: snapshot in c.listed(0) and c.status(0).get("healthy")) and c.restores(0, snapshot, files)
    verdict(back and not status["snapshots"]["lost"], f"after 15 s the disks are {states}, repair halted: {status['storage']['repair_halted']}, "
            f"lost: {status['snapshots']['lost']}; with the old disks mounted, the snapshot {'restores' if back else 'stays lost'}")

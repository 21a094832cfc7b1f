import sys; sys.dont_write_bytecode = True
from ops import *

# A site is upgraded from ab4c962 with its data folders moved to flash, and each old shards/ as a --disk. At the first start those
# disks are not mounted. A host backs up, the disks are mounted, and the nodes restart. In the control they are mounted in time.
with cluster(sites=1, program=PREVIOUS) as c:
    first, second = tree(c, "first", 20, 1_000_000), tree(c, "second")
    old = c.backup(0, first, "web")
    c.kill_site(0, sig=signal.SIGTERM)
    c.program = PROGRAM

    def mount():
        for node in c.nodes:
            subprocess.run(["mount", "--bind", c.work / f"spindle{node}", c.work / f"disk{node}"], check=True)
            c.undo.callback(subprocess.run, ["umount", "-l", c.work / f"disk{node}"])

    for node in c.nodes:
        for folder in (f"spindle{node}", f"disk{node}"):
            (c.work / folder).mkdir()
        (c.data(0, node) / "shards").rename(c.work / f"spindle{node}" / "shards")
        c.options[0, node] = ["--disk", c.work / f"disk{node}" / "shards"]
    if CONTROL:
        mount()
    c.start_site(0)
    time.sleep(10)
    reply = c.call(0, "backup", second, "--host", "db", timeout=20)
    c.kill_site(0, sig=signal.SIGTERM)
    if not CONTROL:
        mount()
    c.start_site(0)
    within(40, lambda: old in c.listed(0) and c.status(0).get("healthy"))
    states = {disk["state"] for node in c.status(0)["nodes"] for disk in node["disks"]}
    restored = [c.restores(0, old, first, timeout=20)]
    if reply.rc == 0:
        restored.append(c.restores(0, json.loads(reply.out.splitlines()[-1])["id"], second, timeout=20))
    verdict(all(restored), f"the backup exits {reply.rc}; once mounted, the disks are {states}, and the old and the new snapshot restore: {restored}")

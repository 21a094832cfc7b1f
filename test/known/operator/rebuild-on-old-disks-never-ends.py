import sys; sys.dont_write_bytecode = True
from ops import *

# s0 keeps its shards on disks that are a little over half full. It loses its data folders, and is rebuilt as the manual says:
# on the disks that survive, and with empty data folders. In the control the disks are emptied too.
with cluster(sites=2, start=False) as c:
    disks = [c.work / f"disk{node}" for node in c.nodes]
    for node, disk in enumerate(disks):
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "disk", disk], check=True)
        c.undo.callback(subprocess.run, ["umount", disk])
        c.options[0, node] = ["--disk", disk / "shards"]
    c.start()
    ids = {c.backup(0, tree(c, f"h{i}", files=22, size=1_000_000), f"h{i}", "--wait-for", "all") for i in range(10)}
    until("the shards are on the disks", lambda: all(shutil.disk_usage(disk).used > 210_000_000 for disk in disks))
    c.kill_site(0, wipe=True)
    for disk in disks if CONTROL else []:
        remove(disk / "shards")
    c.must(0, "kit", "rebuild-site", "s0", "--kit", c.kit, site=None)
    c.start_site(0)
    if not within(30, lambda: c.status(0).get("healthy")):
        c.must(0, "gc")  # That is what status advises.
        within(30, lambda: c.status(0).get("healthy"))
    status = c.must(0, "status")
    said = status["problems"] + status["warnings"]
    note("\n".join(said))
    advised = any("earlier life" in line and ("delete" in line or "meshvault " in line) for line in said)
    verdict(status["healthy"] or advised, f"s0 lists {len(c.listed(0))} of {len(ids)} snapshots; healthy: {status['healthy']}; "
                                          f"full: {status['storage'].get('full')}; status says how to free the old shards: {advised}")

import json
import os
import subprocess
import time
from pathlib import Path
import sys, pathlib; sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *

# A site's nodes are killed between writing a backup's shards to their second disks and syncing them. They start again, and
# the backup is confirmed. Seconds later the power goes. CONTROL: the kernel has written the disks back before the power goes.
# The disks are ext4 with a long commit interval, which only stretches the usual 5 s (30 s on XFS) for a busy machine.

# Any mount namespace that another test makes meanwhile would copy these mounts, and keep them alive.
if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def mount(folder: Path) -> None:
    subprocess.check_call(["mount", "-o", "loop,noatime,commit=600,noinit_itable", f"{folder}.img", folder])


def traced(pid: int) -> bool:
    tasks = list(Path(f"/proc/{pid}/task").glob("*/status"))
    return all("TracerPid:\t0\n" not in task.read_text() for task in tasks)


with cluster(sites=1, start=False) as c:
    disks = [c.work / f"second{n}" for n in c.nodes]
    for n, second in enumerate(disks):
        first = c.work / f"first{n}"  # It is small, so that it takes the catalog's copy and the other the shards.
        first.mkdir()
        second.mkdir()
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=40m", "none", first])
        c.undo.callback(subprocess.call, ["umount", "-l", first])
        subprocess.check_call(["mkfs.ext4", "-q", "-Elazy_journal_init=1", f"{second}.img", "2G"], stdout=2)
        mount(second)
        c.undo.callback(subprocess.call, ["umount", "-l", second])
        for disk in (first, second):
            (disk / "shards").mkdir()
            c.options[0, n] += ["--disk", disk / "shards"]
    c.start()
    c.backup(0, random_tree(c.work / "warm", files=1, size=50_000), "warm")
    until("each second disk has a volume", lambda: all(list(d.rglob("*.vol")) for d in disks), 30)
    time.sleep(5)

    tracers = []
    for n, disk in enumerate(disks):
        pid = c.running[0, n].pid
        paths = [word for volume in disk.rglob("*.vol") for word in ("-P", volume)]
        tracers.append(subprocess.Popen(["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(pid), *map(str, paths), "-e", "trace=fsync,fdatasync",
                                         "-e", "inject=fsync,fdatasync:error=EIO:signal=KILL"]))
        c.undo.callback(tracers[-1].kill)
        until("the node is watched", lambda: traced(pid), 30)
    tree = random_tree(c.work / "tree", files=5, size=200_000)
    backup = subprocess.Popen(c.mesh.command(0, [PROGRAM, "--json", "backup", tree, "--host", "web"]), stdout=subprocess.PIPE, text=True,
                              env={**os.environ, "XDG_CACHE_HOME": str(c.work / "cache" / "web"), "MESHVAULT_PROFILE": str(c.admin)})
    c.undo.callback(backup.kill)
    until("all nodes have died before their sync", lambda: all(p.poll() is not None for p in c.running.values()), 60)
    c.kill_site(0)
    c.start_site(0)
    out, _ = backup.communicate(timeout=90)
    c.wait_healthy(0, 60)
    snapshot = json.loads(out.splitlines()[-1])["id"] if backup.returncode == 0 else c.backup(0, tree, "web")
    time.sleep(6)

    c.kill_site(0)
    for disk in disks:
        if CONTROL:
            subprocess.check_call(["sync", "-f", disk])
        subprocess.check_call(["xfs_io", "-x", "-c", "shutdown", disk])
        subprocess.check_call(["umount", disk])
        # While the dead file system is held, a new mount would be that one.
        until("the dead file system is gone", lambda: not subprocess.check_output(["losetup", "-j", f"{disk}.img"]), 120)
        mount(disk)
    c.start_site(0)
    until("the site answers", lambda: c.status(0), 60)
    if within(25, lambda: c.restores(0, snapshot, tree, timeout=20)):
        verdict(True, "the confirmed backup restores after the power cut")
    verdict(False, f"a backup that exited 0 does not restore after a power cut, with no disk lost; status: {c.status(0).get('problems')}")

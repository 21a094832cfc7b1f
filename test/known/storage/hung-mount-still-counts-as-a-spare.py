"""One of a node's two disks is on a file system that stops answering. CONTROL: it answers with errors instead."""
import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1, start=False) as c:
    give_disks(c, 2)
    mount, image = disk(c, 1).parent, c.work / "image"
    mount.mkdir()
    with open(image, "wb") as f:
        f.truncate(400 << 20)
    sh("mkfs.exfat", image)
    loop = sh("losetup", "-f", "--show", image)
    c.undo.callback(subprocess.run, ["losetup", "-d", loop])
    server = subprocess.Popen(["mount.exfat-fuse", "-d", loop, mount], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    c.undo.callback(subprocess.run, ["umount", "-l", mount])
    until("the disk is mounted", lambda: os.path.ismount(mount))
    mount_new(c, disk(c, 1, 1).parent, 300)
    c.start()
    tree = random_tree(c.work / "tree", files=80, size=MB)
    c.backup(0, tree, "web")
    time.sleep(4)
    held = sum(volume.stat().st_size for volume in volumes(mount)) // MB
    assert held > 10, "the disk has too few shards"

    def on_other_disk():
        return sum(volume.stat().st_size for volume in volumes(disk(c, 1, 1))) // MB

    before = on_other_disk()
    server.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    try:
        rebuilt = within(95, lambda: on_other_disk() > before + held // 2)
        state = brief(c)
        say(state)
    finally:
        server.send_signal(signal.SIGCONT)
    verdict(rebuilt or state["spares"] == 1, f"the disk has {held} MB and is {state['disks'][1][:1]}; its shards are rebuilt: {rebuilt}; "
                                             f"healthy: {state['healthy']}, spares: {state['spares']}")

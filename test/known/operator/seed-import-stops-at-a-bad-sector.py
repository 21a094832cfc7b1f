import sys; sys.dont_write_bytecode = True
from ops import *

# One sector near the start of a seed disk's volume can't be read. The control has wrong bytes in that sector, and no error.
BLOCK, BLOCKS, BAD = 4096, 100_000, 100


def sh(*argv):
    return subprocess.run(list(map(str, argv)), check=True, capture_output=True, text=True).stdout.strip()


with cluster(sites=2, trash="168h") as c:
    image, disk = c.work / "image", c.work / "disk"
    disk.mkdir()
    c.undo.callback(subprocess.run, ["umount", "-l", disk], capture_output=True)
    c.isolate(1)
    c.backup(0, tree(c, "tree", files=80, size=1_000_000), "web")
    wrote = c.must(0, "seed", "export", "--for", "s1", "--to", c.work / "export")["bytes"]
    sh("mkfs.ext4", "-q", "-b", BLOCK, "-d", c.work / "export", image, BLOCKS)

    # The sector becomes the device's last, and the device then ends before it.
    sh("debugfs", "-w", "-R", f"bmap /000000.packs {BAD} {BLOCKS - 1}", image)
    sh("mount", "-o", "loop,ro", image, disk)
    if not CONTROL:
        os.truncate(image, (BLOCKS - 1) * BLOCK)
        sh("losetup", "--set-capacity", sh("findmnt", "-no", "SOURCE", disk))
    unreadable = 0
    with open(disk / "000000.packs", "rb") as volume:
        for offset in range(0, os.fstat(volume.fileno()).st_size, BLOCK):
            try:
                os.pread(volume.fileno(), BLOCK, offset)
            except OSError:
                unreadable += 1
    assert unreadable == (not CONTROL), f"{unreadable} sectors can't be read"

    reply = c.call(1, "seed", "import", disk)
    note(reply.err)
    took = json.loads(reply.out)["bytes"]
    verdict(took > 0.8 * wrote, f"with one bad sector, the import exits {reply.rc} and takes {took} of {wrote} bytes")

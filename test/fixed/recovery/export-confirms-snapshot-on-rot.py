import sys; sys.dont_write_bytecode = True
from common import *

# One sector of an archive rots on the shelf. Next month's snapshot, which shares most of its files with the last, is
# exported into it from a sound site. In the control nothing rots.
with cluster(sites=1) as c:
    archive, source = c.work / "archive", small_tree(c, "srv", files=40)
    january = c.backup(0, source, "db")
    c.must(0, "export", january, "--to", archive)
    if not CONTROL:
        rot(archive / "000000.packs", 1_000_000)
    small_tree(c, "srv", files=1)
    february = c.backup(0, source, "db")
    export = show(c, 0, "export", february, "--to", archive)
    if export.rc:
        assert not CONTROL
        verdict(True, "the export notices the damage")
    restore = c.call(0, "restore", f"{february}:{source}", "--target", c.work / "out", *from_folders(c, archive), site=None)
    saved = sum(f.is_file() for f in (c.work / "out").rglob("f*"))
    verdict(restore.rc == 0 and identical(source, c.work / "out"),
            f"`export` exits 0 with {len(export.err.splitlines())} warnings, and the archive gives back {saved} of the new snapshot's 41 files")

import sys; sys.dont_write_bytecode = True
from common import *

# A folder has an archive's volumes, and neither of its two small labels, as when a copy of it has got only that far.
# `export` refuses such a folder. The operator names it for `seed export` by mistake, and then brings the labels back.
# In the control the folder has its labels.
with cluster(sites=2) as c:
    archive, source = c.work / "archive", small_tree(c, "old", files=20)
    old = c.backup(0, source, "db", "--wait-for", "all")
    c.must(0, "export", old, "--to", archive)
    labels = {file: file.read_bytes() for file in (archive / "meshvault-seed.json", archive / "meshvault-seed.copy")}
    c.isolate(1)
    c.backup(0, small_tree(c, "new"), "web")
    if not CONTROL:
        for file in labels:
            file.unlink()
        assert show(c, 0, "export", old, "--to", archive).rc
    seed = show(c, 0, "seed", "export", "--for", "s1", "--backlog", "--to", archive)
    for file, was in labels.items():
        file.write_bytes(was)
    c.call(0, "restore", f"{old}:{source}", "--target", c.work / "out", *from_folders(c, archive), site=None)
    saved = sum(f.is_file() for f in (c.work / "out").rglob("f*"))
    verdict(saved == 20, f"`seed export` exits {seed.rc}, and the archive then gives back {saved} of 20 files")

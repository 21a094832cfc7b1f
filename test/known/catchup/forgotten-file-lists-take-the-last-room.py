"""s1 takes no copies. Three snapshots with 42 MB of file lists are forgotten before it hears of them. CONTROL: they are 42 MB of files."""
import sys; sys.dont_write_bytecode = True
from behind import *

with cluster(sites=2, trash="168h", start=False) as c:
    set_capacity(c, 1, "200MB")
    c.start()
    c.backup(0, blob(c.work / "first", 130 * MB), "archive", "--wait-for", "all")
    c.backup(0, blob(c.work / "second", 10 * MB), "web")
    time.sleep(10)
    cut(c, 0, 1)
    mistakes = []
    for i in range(3):
        tree = (blob if CONTROL else long_file_list)(c.work / "tree", 14 * MB)
        mistakes.append(c.backup(0, tree, f"mail{i}"))
        remove(tree)
    c.must(0, "forget", *mistakes)
    c.mesh.heal(0, 1)
    until("s1 has heard of them", lambda: c.status(1)["snapshots"]["trashed"] == 3)
    time.sleep(10)
    before = free(c, 1)
    for _ in range(2):
        c.must(1, "gc")
    after = free(c, 1)
    own = c.call(1, "backup", blob(c.work / "own", 8 * MB), "--host", "local", cache="local")
    verdict(own.rc == 0 and after > before / 2, f"gc took s1 from {before:.0f} MB free to {after:.0f} MB, and its own host's backup exits {own.rc}")

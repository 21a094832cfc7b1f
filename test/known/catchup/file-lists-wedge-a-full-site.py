"""120 MB fill s1, and it lacks six snapshots with 90 MB of file lists. Then the 120 MB are forgotten. CONTROL: it lacks 90 MB of files."""
import sys; sys.dont_write_bytecode = True
from behind import *

with cluster(sites=2, start=False) as c:
    set_capacity(c, 1, "200MB")
    c.start()
    archive = c.backup(0, blob(c.work / "first", 130 * MB), "archive", "--wait-for", "all")
    remove(c.work / "first")
    lacked = set()
    for i in range(6):
        tree = (blob if CONTROL else long_file_list)(c.work / "tree", 15 * MB)
        lacked.add(c.backup(0, tree, f"mail{i}"))
        remove(tree)
    print("s1 has free:", free(c, 1), flush=True)
    c.must(0, "forget", archive)

    def caught_up():
        c.call(0, "gc")
        reply = c.call(1, "gc", as_json=False, timeout=40)
        print(f"gc exits {reply.rc} after {reply.seconds:.0f} s, with {free(c, 1):.0f} MB free:", reply.out, reply.err, flush=True)
        return within(8, lambda: lacked <= c.listed(1))

    arrived = within(50, caught_up)
    own = c.call(1, "backup", blob(c.work / "own", 5 * MB), "--host", "local", cache="local")
    print(c.call(1, "status", as_json=False).out, c.call(1, "trash", as_json=False).out, *logged(c, 1, "WARN")[-5:], sep="\n")
    verdict(arrived, f"with the 130 MB forgotten, s1 lists {len(lacked & c.listed(1))} of 6 snapshots, has {free(c, 1):.0f} MB free, "
                     f"and its own host's backup exits {own.rc}")

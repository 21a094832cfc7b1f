"""Two nights fill s1, and small ones follow that take 8 MB each, compressed from 96. The policy keeps two. CONTROL: they are 35 MB that don't compress."""
import sys; sys.dont_write_bytecode = True
from behind import *


def small_night(folder):
    if CONTROL:
        return blob(folder, 35 * MB)
    (folder / "data").write_bytes(b"".join(os.urandom(100) + b" " * 1100 for _ in range(80_000)))
    return folder


with cluster(sites=2, start=False) as c:
    set_capacity(c, 1, "200MB")
    c.start()
    c.must(0, "policy", "set", "short", "--host", "db", "--keep-last", "2", "--force")
    db = c.work / "db"
    nights = [c.backup(0, blob(db, 65 * MB), "db", "--wait-for", "all") for _ in range(2)]
    print("s1 has free:", free(c, 1), flush=True)
    for _ in range(4):
        nights.append(c.backup(0, small_night(db), "db"))

    def caught_up():
        c.call(0, "policy", "apply")
        for site in c.sites:
            c.call(site, "gc", timeout=60)
        return nights[-1] in c.listed(1) or time.sleep(5)

    arrived = within(50, caught_up)
    print(c.call(0, "policy", "set", "short", "--host", "db", "--keep-last", "2", "--dry-run", as_json=False).out,
          c.call(0, "snapshots", as_json=False).out, c.call(1, "status", as_json=False).out, *logged(c, 1, "room that is kept"), sep="\n")
    has = [[i + 1 for i, night in enumerate(nights) if night in listed] for listed in map(c.listed, c.sites)]
    verdict(arrived, f"under --keep-last 2 with no trash period, s0 lists nights {has[0]} and s1, with {free(c, 1):.0f} MB free, nights {has[1]}")

"""A full site holds a dump of 50 MB, as stored. Later dumps take 8 MB, and the policy keeps one.
The large dump was backed up twice. CONTROL: it was backed up once."""
import sys; sys.dont_write_bytecode = True
from disks import *


def night(content, *args):
    (c.work / "db").mkdir(exist_ok=True)
    if content:
        (c.work / "db" / "dump").write_bytes(content)
    return c.backup(0, c.work / "db", "db", *args)


def small():
    return b"".join(os.urandom(100) + b" " * 1100 for _ in range(81_000))


def tidy():
    c.call(0, "policy", "apply")
    time.sleep(2)
    for site in c.sites:
        c.call(site, "gc", timeout=60)


with cluster(sites=2) as c:
    c.must(0, "policy", "set", "short", "--host", "db", "--keep-last", "1", "--force")
    nights = [night(small(), "--wait-for", "all") for _ in range(2)]  # The job replaces its data regularly.
    nights.append(night(b"".join(os.urandom(600) + b" " * 600 for _ in range(80_000)), "--wait-for", "all"))
    if not CONTROL:
        nights.append(night(None, "--wait-for", "all"))
    until("one night is left", lambda: tidy() or c.listed(1) == {nights[-1]} and not c.must(1, "trash"))
    tidy()
    c.backup(0, random_tree(c.work / "archive", 70, MB), "archive", "--wait-for", "all")
    used = brief(c, 1)["used"][0]
    c.kill_site(1, sig=signal.SIGTERM)
    for node in c.nodes:
        set_capacity(c.config(1, node), (used + 32) * 10 // 9)
    c.start_site(1)
    c.wait_healthy(1)
    until("s1 takes no copies", lambda: "takes no copies" in str(brief(c, 1)["warnings"]), 20)
    nights += [night(small()) for _ in range(2)]
    arrived = within(50, lambda: tidy() or nights[-1] in c.listed(1))
    say(c.call(0, "policy", "set", "short", "--host", "db", "--keep-last", "1", "--dry-run", as_json=False).out, brief(c, 1))
    has = [[i + 1 for i, id in enumerate(nights) if id in listed] for listed in map(c.listed, c.sites)]
    verdict(arrived, f"under --keep-last 1, s0 lists nights {has[0]} and s1, with {brief(c, 1)['free'][0]} MB free, nights {has[1]}")

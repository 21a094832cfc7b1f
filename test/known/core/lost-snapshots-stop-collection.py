import sys; sys.dont_write_bytecode = True
from core import *
from concurrent.futures import ThreadPoolExecutor

# s1 is destroyed when s0 has heard of its night's 1,100 backups but not copied them, and is retired. A large snapshot is then
# forgotten at s0, which should collect by itself five minutes later. In the control the night has 900 backups.
with cluster(sites=2) as c:
    large = c.backup(0, random_tree(c.work / "large", 30, MB), "old", "--wait-for", "all")
    c.must(0, "limit", "set", "s0:s1", "64kbit")
    until("s1 has the limit", lambda: c.must(1, "limit", "list"))
    count = 900 if CONTROL else 1100
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda i: c.backup(1, random_tree(c.work / "hosts" / str(i), 1, 60_000), f"web{i}", cache="web"), range(count)))
    until("s0 has heard of them", lambda: sum(c.status(0)["snapshots"][kind] for kind in ("listed", "pending")) == count + 1)
    c.kill_site(1, wipe=True)
    until("s1 is retired", lambda: c.call(0, "site", "retire", "s1").rc == 0)
    time.sleep(35)  # The pin of the transfers ends.
    c.must(0, "gc")

    def used():
        return c.status(0)["storage"]["used_bytes"]
    before = used()
    c.must(0, "forget", large)
    until("the trash is empty", lambda: not c.must(0, "trash"))
    freed = within(400, lambda: time.sleep(3) or used() < before / 2)
    status, after = c.status(0), used()
    print(status["snapshots"], status["problems"], status["warnings"])
    by_hand = c.must(0, "gc")["freed_bytes"]
    verdict(freed, f"with {status['snapshots']['lost']} lost snapshots, s0 went by itself from {before // MB} to {after // MB} MB; `gc` then freed {by_hand // MB} MB")

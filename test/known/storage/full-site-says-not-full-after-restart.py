"""A site of three refuses backups since one node is full. That node is restarted, and some backups come meanwhile. CONTROL: none does."""
import sys; sys.dont_write_bytecode = True
from disks import *

with cluster(sites=1, start=False) as c:
    set_capacity(c.config(0, 2), 200)  # Its reserve then holds a whole pack.
    c.start()
    assert any(try_backup(c, 10, f"old{i}").rc for i in range(25)), "the site does not fill"
    c.wait_healthy(0)
    assert brief(c)["full"], "the site does not say that it is full"
    c.kill(0, 2, sig=signal.SIGTERM)
    for i in range(0 if CONTROL else 4):
        try_backup(c, 10, f"meanwhile{i}")
    c.start_node(0, 2)
    time.sleep(15)
    before = brief(c)
    saved = sum(try_backup(c, 10, f"later{i}").rc == 0 for i in range(10))
    time.sleep(10)
    after = brief(c)
    say(after)
    verdict((saved > 0 or after["full"]) and after["repairing_packs"] <= before["repairing_packs"],
            f"with all nodes up, {saved} of 10 backups are confirmed, and status says full: {after['full']}, healthy: {after['healthy']}; "
            f"packs with one spare: {before['repairing_packs']}, then {after['repairing_packs']}")

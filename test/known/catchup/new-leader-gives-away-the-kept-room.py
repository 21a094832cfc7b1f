"""s1 takes no copies. One replacement is in its kept room, and a second must wait. Then its leader restarts. CONTROL: another node does."""
import sys; sys.dont_write_bytecode = True
from behind import *

with cluster(sites=2, trash="168h", start=False) as c:
    set_capacity(c, 1, "200MB")
    c.start()
    c.must(0, "policy", "set", "short", "--host", "db*", "--keep-last", "2", "--force")
    hosts = "db1", "db2"
    for host in hosts * 2:
        c.backup(0, blob(c.work / host, 28 * MB), host, "--wait-for", "all")
    c.backup(1, blob(c.work / "own", 22 * MB), "local")
    nights = {c.backup(0, blob(c.work / host, 20 * MB), host) for host in hosts}
    until("one replacement arrives", lambda: nights & c.listed(1))
    c.must(0, "policy", "apply")
    time.sleep(15)
    assert len(nights & c.listed(1)) == 1, "the second replacement did not wait"
    before = free(c, 1)
    node = (int(c.status(1)["leader"].split("-")[1]) - 1 + CONTROL) % 3
    c.kill(1, node, sig=signal.SIGTERM)
    c.start_node(1, node)
    c.wait_healthy(1)
    within(30, lambda: nights <= c.listed(1))
    after = free(c, 1)
    own = c.call(1, "backup", blob(c.work / "own2", 8 * MB), "--host", "local2", cache="local2")
    print(c.call(1, "status", as_json=False).out, own.err, *logged(c, 1, "room that is kept"), sep="\n")
    verdict(len(nights & c.listed(1)) == 1 and own.rc == 0,
            f"s1 had {before:.0f} MB free, and has {after:.0f} MB after a restart; its own host's backup of 8 MB exits {own.rc}")

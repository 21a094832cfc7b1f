from disks import *

with cluster(sites=1, nodes=9) as c:
    trees = {f"h{i}": random_tree(c.work / f"h{i}", 20, MB) for i in range(6)}
    for host, tree in trees.items():
        c.backup(0, tree, host)
    c.wait_healthy(0)
    for node in range(2 if CONTROL else 3):
        c.kill(0, 8 - node)
    time.sleep(10)
    until("a new host can back up", lambda: try_backup(c, 2, "new").rc == 0)
    for host, tree in trees.items():
        for more in [], ["--force", "--no-cache"]:
            reply = c.call(0, "backup", random_tree(tree, 1, MB), "--host", host, *more, cache=host)
            say(host, *more, "exit", reply.rc, reply.err.strip())
            if reply.rc == 0:
                break
        else:
            verdict(False, f"a new host can back up, but {host} gets exit {reply.rc}, also with --force --no-cache: {reply.err.strip()}")
        if not c.restores(0, json.loads(reply.out.splitlines()[-1])["id"], tree):
            verdict(False, f"the new snapshot of {host} does not restore")
    verdict(True, "every host can back up, and restore that")

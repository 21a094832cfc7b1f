from disks import *

with cluster(sites=1, nodes=9) as c:
    tree = random_tree(c.work / "tree", 100, MB)
    c.backup(0, tree, "web")
    c.wait_healthy(0)
    leader = int(c.status(0)["leader"].split("-")[1]) - 1
    first, second, third = [node for node in c.nodes if node != leader][-3:]
    for node in first, second:
        c.pause(0, node)  # As when a machine loses its power: no connection is reset.
    time.sleep(2 if CONTROL else 0.2)  # The site notices in about 1.5 s, and starts to repair 3 s later.
    backup = c.call(0, "backup", tree, "--host", "web", cache="web")
    for node in third, first, second:
        c.kill(0, node)
    if backup.rc:
        verdict(True, f"the backup was not confirmed: {backup.err.strip()}")
    time.sleep(10)
    kept = c.restores(0, json.loads(backup.out.splitlines()[-1])["id"], tree)
    verdict(kept, f"a backup that began with two nodes down was confirmed after {backup.seconds:.1f} s; "
                  f"it restores without one more node: {kept}; {brief(c)['problems'][3:]}")

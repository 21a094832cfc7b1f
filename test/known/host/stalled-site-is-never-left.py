"""The storage under the first site's data folders stops answering, as when a SAN stalls. Its nodes keep running, and the
second site is healthy. In the control the first site's nodes are paused instead."""
import pathlib, sys; sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "storage"))
from concurrent.futures import ThreadPoolExecutor
from disks import *

PATIENCE = int(os.environ.get("PATIENCE", 100))

with cluster(sites=2, start=False) as c:
    storage = c.data(0, 0).parent
    mount_new(c, storage, 2000)
    c.start()
    tree = random_tree(c.work / "tree", files=5, size=MB)
    snapshot = c.backup(0, tree, "web", "--wait-for", "all")
    commands = {"backup": ["backup", random_tree(c.work / "other", files=5, size=MB), "--host", "db"],
                "restore ID": ["restore", snapshot, "--target", c.work / "by-id"],
                "restore latest": ["restore", "latest", "--host", "web", "--target", c.work / "latest"]}
    try:
        if CONTROL:
            for node in c.nodes:
                c.pause(0, node)
        else:
            sh("fsfreeze", "--freeze", storage)
        time.sleep(3)
        with ThreadPoolExecutor(len(commands)) as pool:
            replies = dict(zip(commands, pool.map(lambda args: c.call(0, *args, site=None, timeout=PATIENCE), commands.values())))
        if not c.restores(1, snapshot, tree):
            raise RuntimeError("s1 does not serve the snapshot")
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", storage], capture_output=True)
        for node in c.nodes:
            c.pause(0, node, False)
    verdict(all(r.rc == 0 for r in replies.values()), "; ".join(
        f"{name} " + (f"still waits after {PATIENCE} s" if r.rc < 0 else f"exits {r.rc} after {r.seconds:.0f} s") for name, r in replies.items()))

"""Other files keep every node's data folder full, while hosts go on backing up. Do restores work? CONTROL: the folders have room."""
import sys; sys.dont_write_bytecode = True
import shutil
import subprocess
import threading
from disks import *
from helpers import *

with cluster(sites=1, start=False) as c:
    for node in c.nodes:
        flash = c.data(0, node)
        flash.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", flash], check=True)
        c.undo.callback(subprocess.call, ["umount", flash])
        c.options[0, node] = ["--disk", c.work / f"disk{node}"]
    c.start()
    tree = random_tree(c.work / "tree", files=4, size=100_000)
    snapshot = c.backup(0, tree, "web")
    done = threading.Event()

    def fill() -> None:
        while not CONTROL and not done.wait(0.05):
            for node in c.nodes:
                with open(c.data(0, node) / "grown", "ab", buffering=0) as f:
                    try:
                        f.write(bytes(shutil.disk_usage(c.data(0, node)).free))
                    except OSError:
                        pass  # The node was quicker.

    filler = threading.Thread(target=fill, daemon=True)
    filler.start()
    c.undo.callback(done.set)
    within(10, lambda: c.status(0).get("storage", {}).get("full"))
    for night in range(45):
        new = random_tree(c.work / "new", files=2_000, size=100, seed=night)
        reply = c.call(0, "backup", new, "--host", "db", timeout=60)
        shutil.rmtree(new)
        if not c.restores(0, snapshot, tree):
            verdict(False, f"no restore after {night + 1} backups; the last said: {reply.err[-200:]}")
    said = "data folder" in reply.err
    done.set()
    filler.join()
    for node in () if CONTROL else c.nodes:
        (c.data(0, node) / "grown").unlink()
    c.backup(0, random_tree(c.work / "after", files=4, size=100_000), "db")
    verdict(said != CONTROL, f"all restores worked, and the last backup said: {reply.err[-200:]}")

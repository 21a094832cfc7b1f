import pathlib
import random
import subprocess
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    reader, profile = c.work / "order", c.work / "web.profile"
    subprocess.run(["go", "build", "-buildvcs=false", "-o", reader, "./test/known/record/order"], cwd=CHECKOUT, check=True)
    c.must(0, "host", "add", "web", "--out", profile)

    def folder(name: str, *seeds: int) -> pathlib.Path:
        """Each file is one chunk."""
        (c.work / name).mkdir()
        for seed in seeds:
            (c.work / name / str(seed)).write_bytes(random.Random(seed).randbytes(8000))
        return c.work / name

    def order(tree: pathlib.Path) -> list[str]:
        snapshot = c.must(0, "backup", tree, profile=profile, cache="web")["id"]
        return subprocess.check_output(c.mesh.command(0, [reader, profile, "s0", snapshot, *sorted(tree.iterdir())]), text=True).split()

    c.backup(0, folder("theirs", 0 if CONTROL else 2), "db")
    right, wrong = order(folder("right", 1, 2, 3)), order(folder("wrong", 4, 5, 6))
    verdict(right == wrong, f"a host gets three of its files as {right} if another host had saved the second, and otherwise as {wrong}")

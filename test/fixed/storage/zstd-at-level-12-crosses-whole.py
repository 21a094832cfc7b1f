"""A nightly dump, of which twenty rows change, goes through `zstd -12` and over a slow link. The control has level 9."""

import random
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, verdict  # noqa: E402

LEVEL, ROWS = "-9" if CONTROL else "-12", 250_000


def table(night: int) -> bytes:
    rng = random.Random(0)
    words = [rng.randbytes(rng.randint(2, 5)).hex() for _ in range(3000)]
    rows = [f"{i}\t{' '.join(rng.choices(words, k=9))}\n" for i in range(ROWS)]
    for i in [0, *random.Random(night).sample(range(ROWS), 19)]:
        rows[i] = f"{i}\tchanged in night {night}{'!' * night}\n"
    return "".join(rows).encode()


with cluster(sites=2) as c:
    c.mesh.set_link(0, 1, 15, 40)
    dump = c.work / "dumps" / "shop.sql.zst"
    dump.parent.mkdir()
    sent = []
    for night in 1, 2, 3:
        dump.write_bytes(subprocess.check_output(["zstd", "-qc", LEVEL], input=table(night)))
        before = c.mesh.stats()["0>1"]["bytes"]
        snapshot = c.backup(0, dump.parent, "db")
        c.wait_listed([snapshot])
        sent.append(c.mesh.stats()["0>1"]["bytes"] - before)
    assert c.restores(1, snapshot, dump.parent), "the dump does not restore"
    size = dump.stat().st_size
    verdict(min(sent[1:]) < size / 10, f"of {size // 1000} kB, the later nights sent {sent[1] // 1000} and {sent[2] // 1000} kB")

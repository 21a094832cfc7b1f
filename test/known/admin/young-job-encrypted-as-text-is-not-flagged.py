"""A job has one backup. Half of its files are encrypted into base64 before the second, and the rest before the third.

In the control the job has two backups before the attack.
"""

import base64
import pathlib
import random
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, until, verdict  # noqa: E402

rng = random.Random(1)
with cluster(sites=1, trash="1h") as c:
    c.must(0, "policy", "set", "p", "--host", "*", "--keep-last", "1", "--force")
    c.must(0, "policy", "floor", "--host", "*", "--off", "--kit", c.kit)
    (tree := c.work / "tree").mkdir()
    files = [tree / f"f{i}.txt" for i in range(60)]
    for file in files:
        file.write_text(" ".join(rng.choice(["freight", "ship", "port", "crane"]) + str(rng.randrange(999)) for _ in range(3500)))

    def backup() -> str:
        snapshot = c.backup(0, tree, "web")
        until("the policy runs", lambda: c.call(0, "policy", "apply").rc == 0)
        return snapshot

    good = [backup() for _ in range(1 + CONTROL)][-1]
    for half in files[::2], files[1::2]:
        for file in half:
            file.write_bytes(base64.encodebytes(rng.randbytes(file.stat().st_size)))
        backup()
    for _ in range(7):
        backup()
    flagged, kept = c.must(0, "report")["counts"]["rewritten"], good in c.listed(0)
    verdict(flagged and kept, f"all content was lost within two backups; hosts flagged: {flagged}; the good snapshot has {'stayed' if kept else 'expired'}")

"""Each document gives way to NAME.xz, which is noise behind the first bytes of an xz file. CONTROL: the noise is in a whole xz file."""

import sys; sys.dont_write_bytecode = True
import lzma
import os
from pathlib import Path
from common import *

with cluster(sites=1) as c:
    tree = c.work / "tree"
    tree.mkdir()
    documents = [tree / f"{i}.txt" for i in range(20)]
    for document in documents:
        document.write_text(os.urandom(4000).hex())
    for _ in range(3):
        c.backup(0, tree, "web")
    for document in documents:
        packed = lzma.compress(os.urandom(8000))
        Path(f"{document}.xz").write_bytes(packed if CONTROL else packed[:6] + os.urandom(8000))
        document.unlink()
    id = c.backup(0, tree, "web")

    def snapshot() -> dict[str, object]:
        return next(s for s in c.must(0, "snapshots", "--host", "web") if s["id"] == id)

    until("it is judged", lambda: not snapshot().get("verdict_pending"))
    flagged = bool(snapshot().get("rewritten"))
    verdict(flagged, f"rewritten is {flagged}")

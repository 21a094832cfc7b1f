"""Between two backups, 29 of a host's 30 invoices are encrypted and renamed. They share a letterhead. CONTROL: they share none."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree, letterhead = c.work / "tree", os.urandom(8000).hex()
    tree.mkdir()
    files = [tree / f"invoice-{i:04}.xml" for i in range(30)]
    for file in files:
        file.write_text((os.urandom(8000).hex() if CONTROL else letterhead) + os.urandom(12_000).hex())
    good = nights(c, 4, tree, "web")
    for file in files[:-1]:  # The last one is open in some program.
        file.with_name(file.name + ".locked").write_bytes(os.urandom(file.stat().st_size + 256))
        file.unlink()
    judge_guard(c, good, nights(c, 4, tree, "web"), "web", "29 of 30 invoices were encrypted at once")

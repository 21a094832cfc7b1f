"""A job saves docs/*, and ransomware encrypts and renames those files. CONTROL: they keep their names."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree, paths = documents(c.work / "docs", 20, 100_000), c.work / "paths"
    paths.write_text(f"{tree}/*\n")
    for night in range(5):
        if night == 3:
            encrypt(tree)
            for file in [] if CONTROL else list(tree.iterdir()):
                file.rename(file.with_suffix(".locked"))
        c.must(0, "backup", "--host", "web", "--files-from", paths)
    found = findings(c, 0, "web")
    verdict("rewritten" in found, f"after all files were encrypted, report says {found}")

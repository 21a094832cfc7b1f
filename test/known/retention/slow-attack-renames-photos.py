"""A twentieth of a host's photos is encrypted and renamed before each backup, until none is left. CONTROL: they keep their names."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree = documents(c.work / "tree", 100, 40_000)
    encrypt(tree)  # Like photos, these do not compress.
    files, good = sorted(tree.iterdir()), nights(c, 4, tree, "web")
    for first in range(0, len(files), 5):
        for file in files[first:first + 5]:
            file.write_bytes(os.urandom(40_000))
            if not CONTROL:
                file.rename(file.with_suffix(".locked"))
        nights(c, 1, tree, "web")
    judge_guard(c, good, nights(c, 3, tree, "web"), "web", "every photo was encrypted, 5% a backup")

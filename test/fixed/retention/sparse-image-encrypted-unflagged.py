"""Ransomware encrypts a thin disk image, of which 30% is holes. CONTROL: the image has no holes."""

import os
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree = c.work / "tree"
    tree.mkdir()
    image, size = tree / "vm.img", 14_000_000 if CONTROL else 20_000_000
    with open(image, "wb") as file:
        file.write(os.urandom(7_000_000).hex().encode())
        file.truncate(size)
    good = nights(c, 4, tree, "vms")
    image.write_bytes(os.urandom(size))
    judge_guard(c, good, nights(c, 3, tree, "vms"), "vms", "every byte of the image became noise")

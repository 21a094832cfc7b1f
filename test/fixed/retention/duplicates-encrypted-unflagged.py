"""Ransomware encrypts three files of 4 MB and a copy of each. CONTROL: six files that all differ."""

import shutil
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree = c.work / "tree"
    documents(tree / "work", 3, 4_000_000)
    if CONTROL:
        documents(tree / "copy", 3, 4_000_000)
    else:
        shutil.copytree(tree / "work", tree / "copy")
    good = nights(c, 4, tree, "web")
    encrypt(tree)
    judge_guard(c, good, nights(c, 3, tree, "web"), "web", "every byte of 24 MB of text became noise")

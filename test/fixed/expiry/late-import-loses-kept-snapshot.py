"""A history in which half of the files were encrypted two nights ago is imported, the oldest first, after the host's first backup. CONTROL: before it."""

import shutil
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash="168h") as c:
    tree, nights = c.work / "tree", []
    text_tree(tree / "accounts", 36), text_tree(tree / "letters", 24, seed=2)
    for age in range(6, 0, -1):
        if age == 2:
            encrypt(tree / "accounts")
        else:
            text_tree(tree / ("accounts" if age > 2 else "letters"), 1, size=2000, seed=100 + age)
        nights.append((age, shutil.copytree(tree, c.work / f"night{age}")))
    c.must(0, "policy", "set", "fleet", "--host", "*", "--keep-last", "3")
    if not CONTROL:
        c.backup(0, tree, "web")
    ids = {age: c.backup(0, path, "web", "--map-path", f"{path}={tree}", "--time", days_ago(age), cache=f"night{age}") for age, path in nights}
    if CONTROL:
        c.backup(0, tree, "web")
    c.must(0, "policy", "apply")
    left = sorted(age for age, id in ids.items() if id in c.listed(0))
    verdict(3 in left, f"the last good night is {'kept' if 3 in left else 'in the trash'}; the imports left are {left} days old, of which 1 and 2 are half encrypted")

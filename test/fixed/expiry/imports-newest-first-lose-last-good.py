"""A history whose last nights are encrypted is imported, the newest first. CONTROL: the oldest first."""

import shutil
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash="168h") as c:
    tree, nights = text_tree(c.work / "tree", 60), []
    for age in range(9, 0, -1):  # Nights 9 to 4 are good.
        text_tree(tree, 1, seed=100 + age)
        if age == 3:
            encrypt(tree)
        nights.append((age, shutil.copytree(tree, c.work / f"night{age}")))
    ids = {age: c.backup(0, path, "web", "--map-path", f"{path}={tree}", "--time", days_ago(age), cache=f"night{age}")
           for age, path in (nights if CONTROL else nights[::-1])}
    c.backup(0, tree, "web")  # The host's own first backup is encrypted too.
    said = findings(c, 0, "web")
    c.must(0, "policy", "set", "fleet", "--host", "web", "--keep-last", "3")
    c.must(0, "policy", "apply")
    left = sorted(age for age, id in ids.items() if id in c.listed(0))
    verdict(4 in left, f"the last good night is {'kept' if 4 in left else 'in the trash'}; the imports left are {left} days old, "
                       f"of which 1 to 3 are encrypted; report says {said}")

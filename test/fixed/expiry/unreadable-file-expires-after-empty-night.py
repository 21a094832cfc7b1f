"""A job always has one unreadable file. Its disk is missing for a night, and returns with a second one. CONTROL: the disk is never missing."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash="168h") as c:
    unprivileged = c.work / "unprivileged"
    unprivileged.write_text(f'#!/bin/sh\nexec setpriv --bounding-set -dac_override,-dac_read_search "{PROGRAM}" "$@"\n')
    unprivileged.chmod(0o755)
    tree = text_tree(c.work / "tree", 40)
    (tree / "key").write_text("never readable")
    (tree / "key").chmod(0)
    c.must(0, "policy", "set", "fleet", "--host", "*", "--keep-last", "3")

    def night() -> None:
        done = c.call(0, "backup", tree, "--host", "web", cache="web", program=str(unprivileged))
        assert done.rc == (3 if any(tree.iterdir()) else 0), done
        c.must(0, "policy", "apply")

    night()
    ledger = tree / "ledger"
    ledger.write_text("the accounts")
    night()
    night()
    if not CONTROL:
        tree.rename(c.work / "unmounted")
        tree.mkdir()
        night()
        tree.rmdir()
        (c.work / "unmounted").rename(tree)
    ledger.chmod(0)
    for _ in range(5):
        night()
    copies = 0
    for id in c.listed(0):
        c.call(0, "restore", f"{id}:{tree}", "--target", c.work / id)
        copies += (c.work / id / "ledger").exists() and (c.work / id / "ledger").read_text() == "the accounts"
    print(c.call(0, "policy", "apply", "--dry-run", as_json=False).out, file=sys.stderr)
    verdict(copies > 0, f"five backups after the file became unreadable, {copies} listed snapshots have it")

"""The trash has snapshots of two hosts, of which one is then put on hold. In the control, the command names the other host."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from case import CONTROL, cluster, verdict, within  # noqa: E402
from helpers import show, small_tree  # noqa: E402

with cluster(sites=1, trash="168h") as c:
    tree = small_tree(c, "tree")
    held, other = (c.backup(0, tree, host) for host in ("hr", "web"))
    c.backup(0, tree, "hr")
    c.must(0, "forget", held, other)
    c.must(0, "hold", "--host", "hr", "--reason", "case 14", "--future")
    assert other in str(c.must(0, "trash")), "the trash lacks the snapshot"
    reply = show(c, 0, "trash", "empty", "--all", "--kit", c.kit, *(["--host", "web"] if CONTROL else []))
    emptied = within(10, lambda: c.must(0, "gc") is not None and other not in str(c.must(0, "trash")))
    verdict(emptied, f"trash empty exits {reply.rc}, and the snapshot that nothing holds has gone: {emptied}")

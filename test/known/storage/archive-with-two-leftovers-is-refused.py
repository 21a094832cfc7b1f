"""Two stopped exports of release 0.4 can leave the beginnings of a volume and of a list. The next export should go on.

The script writes such leftovers itself. The control has only the volume's.
"""
import sys; sys.dont_write_bytecode = True

from disks import *

with cluster(sites=1) as c:
    archive = c.work / "archive"
    archive.mkdir()
    first, second = (c.backup(0, random_tree(c.work / host, 1, 1000), host) for host in ("a", "b"))
    c.must(0, "export", first, "--to", archive)
    for kind in ["packs"] if CONTROL else ["packs", "snapshots"]:
        (archive / f"000001.{kind}").write_bytes((archive / f"000000.{kind}").read_bytes())
    reply = c.call(0, "export", second, "--to", archive)
    verdict(reply.rc == 0, f"the export exits {reply.rc}: {reply.err[-200:].strip()}")

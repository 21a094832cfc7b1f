import os
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    image, mounted = c.work / "web.img", c.work / "mnt"
    mounted.mkdir()
    tool("mkfs.ext4", "-q", image, "16M")
    snapshot = c.backup(0, image, "kvm1")
    tool("mount", "-o", "loop", image, mounted)
    c.undo.callback(tool, "umount", mounted)
    (mounted / "new").write_bytes(os.urandom(MIB))
    tool("sync", "-f", mounted)
    before = image.read_bytes()
    target = tool("findmnt", "-no", "SOURCE", mounted).strip() if CONTROL else image
    reply = c.call(0, "image", "restore", f"{snapshot}:{image}", "--target", target)
    verdict(reply.rc != 0, f"a restore onto a mounted target exited {reply.rc}, and changed {differing(image.read_bytes(), before)} blocks")

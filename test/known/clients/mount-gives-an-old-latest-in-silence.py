"""A host has failed over to s1, whose link to s0 is down. A third machine reaches both, and names no site.
`dump latest` gives the new file. The mount's latest must do so too, or the mount must warn.
CONTROL: the link is up."""
import os
import subprocess
import sys, pathlib; sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *

with cluster(sites=2) as c:
    file, point, said = c.work / "ledger", c.work / "mnt", c.work / "said"
    point.mkdir()
    file.write_text("monday")
    c.wait_listed([c.backup(0, file, "web")])
    if not CONTROL:
        c.mesh.partition(0, 1)
    file.write_text("friday")
    c.wait_listed([c.backup(1, file, "web")], [0, 1] if CONTROL else [1])
    assert c.call(2, "dump", "latest", file, "--host", "web", site=None, as_json=False).out == "friday"
    mount = c.mesh.spawn(2, [PROGRAM, "--profile", c.admin, "mount", point, "--host", "web"], stdout=subprocess.DEVNULL,
                         stderr=said.open("w"), env={**os.environ, "XDG_CACHE_HOME": str(c.work / "cache")})
    try:
        until("it is mounted", (point / "ids").exists)
        read = (point / "datasets/web/default/latest" / file.relative_to("/")).read_text()
    finally:
        c.mesh.stop(mount)
    verdict(read == "friday" or "warning" in said.read_text(),
            f"dump latest gives friday, and the mount's latest gives {read}; its warnings: {said.read_text()!r}")

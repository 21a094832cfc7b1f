"""s0 has too little room for a database's dump, and s1 has plenty. In the control the same bytes are backed up as a file."""
import pathlib, sys; sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "storage"))
from disks import *

with cluster(sites=2, start=False) as c:
    for node in c.nodes:
        set_capacity(c.config(0, node), 200)
    c.start()
    dump, codes = c.work / "shop.sql", []
    source = [dump] if CONTROL else ["--stdin-from-command", "--stdin-filename", "shop.sql", "--", "cat", dump]
    while len(codes) < 5 and 0 not in codes:
        dump.write_bytes(os.urandom(180 * MB))
        reply = c.call(0, "backup", "--host", "db", "--retry-for", "20s", *source, site=None, cache="db")
        say(reply.rc, reply.err)
        codes.append(reply.rc)
        time.sleep(5)
    verdict(0 in codes, f"the runs exit {codes}, and s1 lists {len(c.listed(1))} snapshots")

"""A job with hooks saves the whole host, and so the agent's state. The host is lost and restored, and its job is paused.
CONTROL: the job leaves out the agent's state."""

import shutil
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from common import Host, job_set  # noqa: E402
from case import CONTROL, cluster, until, verdict, within  # noqa: E402

with cluster(sites=1) as c:
    host = Host(c, "db-1")
    root = c.work / "root"  # It stands for /.
    host.state, dump = root / "var/lib/meshvault-agent", root / "var/backups/db.sql"
    dump.parent.mkdir(parents=True)
    host.hook("dump", f"echo 'all tables' >{dump}")
    host.hook("tidy", f"rm -f {dump}")
    host.start()
    job_set(c, "system", "db-*", "--path", root, "--before", "dump", "--after", "tidy", "--every", "24h",
            *(["--exclude", "meshvault-agent"] if CONTROL else []))
    until("the job has run", lambda: "system saved" in host.said() and not dump.exists() and not host.run_processes())
    c.must(0, "job", "pause", "system")
    c.mesh.stop(host.process)
    shutil.rmtree(root)

    c.must(0, "restore", f"latest:{root}", "--host", "db-1", "--target", root)
    print("restored:", [str(p.relative_to(root)) for p in root.rglob("*") if p.is_file()])
    assert dump.exists()
    host.profile.unlink()
    c.must(0, "host", "add", "db-1", "--out", host.profile)  # Step 5 of "Restore a whole machine".
    host.start()
    gone = within(15, lambda: not dump.exists())
    within(5, lambda: False)
    print(host.said(), c.call(0, "runs", as_json=False).out)
    verdict(not gone, f"after the agent has started on the restored host, with its job paused, the restored dump {'is gone' if gone else 'is there'}")

"""81cd221 saved two jobs whose long lists come from find, and a policy is set after the upgrade. CONTROL: find -type f."""

import sys; sys.dont_write_bytecode = True
from common import *

with tempfile.TemporaryDirectory() as folder:
    old = Path(folder) / "meshvault"
    subprocess.run([Path(CHECKOUT) / "test/build", old, "81cd221"], check=True)
    with cluster(sites=1, trash=WEEK, program=old) as c:
        ids = {"ab": [], "cd": []}
        for job in ids:
            tops = [documents(c.work / "data" / name, 100, 1000) for name in job]
            (c.work / job).write_bytes(subprocess.check_output(["find", *tops, *(["-type", "f"] if CONTROL else [])]))
        for _ in range(4):
            for job in ids:
                ids[job].append(c.must(0, "backup", "--host", "web", "--files-from-verbatim", c.work / job)["id"])
        c.kill_site(0, sig=signal.SIGTERM)
        c.program = PROGRAM
        c.start()
        set_policy(c, "--keep-last", "1")
        apply_policy(c)
        apply_policy(c)
        kept = {job: len(c.listed(0) & set(ids[job])) for job in ids}
        verdict(all(kept.values()), f"of four snapshots of each job, the policy kept {kept}")

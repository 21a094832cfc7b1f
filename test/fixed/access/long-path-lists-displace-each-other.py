"""Two jobs whose lists of paths pass 4 KiB count as one set of paths, so a policy expires all of one job."""

import random
import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    web = grant(c, 0, "host", "web")
    data, count = c.work / "data", 20 if CONTROL else 150
    data.mkdir()
    jobs = {job: [data / f"{job}-{i:04}.db" for i in range(count)] for job in ("invoices", "payroll")}
    for files in jobs.values():
        for file in files:
            file.write_bytes(random.randbytes(2000))
    newest = {}
    for turn, job in enumerate(["invoices", "payroll", "invoices", "payroll", "payroll", "payroll"]):
        jobs[job][turn].write_bytes(random.randbytes(2000))
        newest[job] = c.must(0, "backup", *jobs[job], profile=web, cache="web")["id"]
    c.must(0, "policy", "set", "fleet", "--host", "*", "--keep-last", "3")
    c.must(0, "policy", "apply")
    c.must(0, "gc")
    listed = c.listed(0)
    left = {job: sum(c.call(0, "dump", id, files[5], "--target", c.work / "out", profile=web).rc == 0 for id in listed)
            for job, files in jobs.items()}
    undelete = "" if newest["invoices"] in listed else f"; undelete exits {c.call(0, 'undelete', newest['invoices']).rc}"
    verdict(set(newest.values()) <= listed, f"snapshots that still hold each job's files under --keep-last 3: {left}{undelete}")

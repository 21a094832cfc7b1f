"""A host's clone backs up at a site that is cut off, while the original goes on at its own.
A second host is reinstalled at that site, and is no clone. CONTROL: the sites stay in contact."""

import sys, pathlib; sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *

with cluster(sites=2, trash="1h") as c:
    trees = {machine: random_tree(c.work / machine, files=20, size=1000, seed=1) for machine in ("old", "new")}

    def night(host: str, machine: str, *more: str) -> str:
        return c.backup(int(machine == "new"), trees[machine], host, "--map-path", f"{trees[machine]}=/srv",
                        "--machine-name", machine, *more, cache=host + machine)

    ids = [night(host, "old", "--wait-for", "all") for host in ("cloned", "reinstalled")]
    c.isolate(1, not CONTROL)
    ids += [night("cloned", machine) for machine in ("old", "new") * 3]
    ids += [night("reinstalled", machine) for machine in ("old", "old", "old", "new", "new")]
    c.isolate(1, False)
    c.wait_listed(ids)
    ids.append(night("reinstalled", "new", "--wait-for", "all"))

    for site in c.sites:
        for command in (["ls", "latest", "--host"], ["restore-hosts", "--dry-run", "--target", str(c.work / "out")]):
            for host, code in (("cloned", 1), ("reinstalled", 0)):
                reply = c.call(site, *command, host)
                if (reply.rc == 1) != code or ("several machines" in reply.out + reply.err) != code:
                    verdict(False, f"{command[0]} of the {host} host exits {reply.rc} at s{site}")
    split = [row["host"] for row in c.must(0, "report", "--all")["datasets"] if "two_machines" in row["findings"]]
    verdict(split == ["cloned"], f"report has two_machines for {split}")

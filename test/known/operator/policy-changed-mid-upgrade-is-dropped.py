import sys; sys.dont_write_bytecode = True
from ops import *

# While s0 is upgraded and s1 is not, a policy is changed at s0, and then set to keep more at s1.
# In the control both sites have been upgraded, and are cut off from each other. 81cd221 does as PREVIOUS does.


def upgrade(site):
    c.kill_site(site, sig=signal.SIGTERM)
    c.start_site(site)
    until(f"s{site} answers", lambda: c.ask(site, "policy", "list") is not None)


with cluster(sites=2, program=PREVIOUS) as c:
    source = tree(c, "tree")
    ids = [c.backup(0, source, "web", "--wait-for", "all") for _ in range(3)]
    c.must(0, "policy", "set", "fleet", "--host", "*", "--keep-last", "10")
    until("s1 has the policy", lambda: "fleet" in c.call(1, "policy", "list").out)
    c.program = PROGRAM
    upgrade(0)
    if CONTROL:
        upgrade(1)
        for site in c.sites:
            c.wait_healthy(site)
        c.isolate(0)
    c.must(0, "policy", "set", "fleet", "--host", "*", "--keep-last", "3")
    time.sleep(3)
    c.must(1, "policy", "set", "fleet", "--host", "*", "--keep-last", "30", program=PROGRAM if CONTROL else PREVIOUS)
    if CONTROL:
        c.isolate(0, cut=False)
    else:
        upgrade(1)
    ids += [c.backup(0, source, "web", "--wait-for", "all") for _ in range(3)]
    time.sleep(3)
    c.must(0, "policy", "apply")
    within(10, lambda: len(c.listed(1)) < len(ids))
    policies = " ".join(c.call(1, "policy", "list", as_json=False).out.split())
    verdict(c.listed(1) == set(ids), f"{len(c.listed(1))} of {len(ids)} snapshots stay; policy list: {policies}")

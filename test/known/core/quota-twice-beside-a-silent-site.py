import sys; sys.dont_write_bytecode = True
from core import *
from concurrent.futures import ThreadPoolExecutor

# Each host begins three small jobs together, at three sites that are in contact. The fourth, 450 ms away, has just been cut off.
# In the control it has not. Which job goes first is a matter of chance, so there are many hosts.
with cluster(sites=4, shaped=True, start=False) as c:
    for site in range(3):
        c.mesh.set_link(site, 3, 200, 450)
    c.start()
    c.must(0, "quota", "set", "web", "--host", "web*", "--nightly", "500000B")
    hosts = [f"web{i}" for i in range(12)]
    for host in hosts:
        c.must(0, "host", "add", host, "--out", c.work / f"{host}.profile")
    until("every site has the quota", lambda: all(c.ask(site, "quota", "list") for site in c.sites))
    until("all are in contact", lambda: all(len(in_contact(c, site)) == 3 for site in c.sites))
    jobs = [(host, site, random_tree(c.work / f"{host}-{site}", 4, 100_000)) for host in hosts for site in range(3)]

    def run(job):
        host, site, files = job
        return c.call(site, "backup", files, "--dataset", f"job{site}", profile=c.work / f"{host}.profile", cache=host)
    c.isolate(3, cut=not CONTROL)
    with ThreadPoolExecutor(len(jobs)) as pool:
        replies = list(pool.map(run, jobs))
    print([(reply.rc, round(reply.seconds, 1)) for reply in replies])
    assert all({0, 1, 2} - {site} <= {int(peer[1]) for peer in in_contact(c, site)} for site in range(3))
    saved = [400 * sum(reply.rc == 0 for job, reply in zip(jobs, replies) if job[0] == host) for host in hosts]
    verdict(set(saved) == {400}, f"at three sites that are in contact, the hosts saved {saved} kB under a quota of 500 kB each")

import sys; sys.dont_write_bytecode = True
from core import *
from concurrent.futures import ThreadPoolExecutor

# s0-2 once got a new disk. Later s0-1 gets one, and the power fails while it catches up. All three nodes then start
# on their own disks. The moment is short, so the script tries several. In the control s0-1 has caught up first.


def logged(words):
    return sum(c.log(0, node).read_text().count(words) for node in c.nodes)


with cluster(sites=1) as c:
    files = random_tree(c.work / "web", 2, 10_000)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda i: c.backup(0, files, f"web{i % 4}"), range(400)))
    c.kill(0, 1, wipe=True)
    c.start_node(0, 1)
    c.wait_healthy(0)

    for tries, delay in enumerate([0.1, 0.05, 0.2, 0.02, 0.4] * (1 if CONTROL else 4), 1):
        c.kill(0, 0, wipe=True)
        until("the others have a leader", lambda: c.status(0).get("leader") in ("s0-2", "s0-3"))
        joins, deadline = logged("a node joined"), time.monotonic() + 60
        c.start_node(0, 0)
        while logged("a node joined") == joins and time.monotonic() < deadline:
            time.sleep(0.002)
        time.sleep(delay)
        if CONTROL:
            c.wait_healthy(0)
        for process in c.running.values():
            process.kill()
        c.kill_site(0)
        c.start_site(0)
        if not (back := within(45, lambda: c.status(0).get("leader"))):
            break
        c.wait_healthy(0)
    problems = " ".join(c.status(0).get("problems", []))
    print(tries, delay, problems)
    advice = re.search(r"node recover --without ([\w,-]+)", problems)
    recover = said(c.call(0, "node", "recover", "--without", advice[1])) if advice else "not asked for"
    if not back:
        c.kill(0, 0, wipe=True)
        c.start_node(0, 0)
        print("with s0-1 emptied again, the site comes back:", within(30, lambda: c.status(0).get("leader")))
    verdict(back, f"at try {tries}, with all three nodes running, the site {'came back' if back else 'has no leader after 45 s'}; `node recover` as `status` says: {recover}")

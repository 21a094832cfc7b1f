"""Dumps store their first patches just as gc condemns the packs of their bases, and are still running at the next gc.
The moment lasts one entry of the log, so there are many dumps and a few tries. CONTROL: they store them before gc begins."""
import sys; sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from disks import *

DUMPS, TRIES, SIZE = 24, 2 if CONTROL else 12, 2_200_000


def begin(c, host):
    argv = [PROGRAM, "--site", "s0", "--json", "backup", "--stdin", "--stdin-filename", "db.sql", "--host", host]
    env = {**os.environ, "MESHVAULT_PROFILE": str(c.admin), "XDG_CACHE_HOME": str(c.work / "cache" / host)}
    return c.mesh.spawn(0, argv, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def dump(c, host, data):
    process = begin(c, host)
    out, err = process.communicate(data)
    assert process.returncode == 0, err
    return json.loads(out.splitlines()[-1])["id"]


def feed(process, data, delay):
    time.sleep(delay)
    process.stdin.write(data)
    process.stdin.flush()


def one_try(c, hosts):
    tables, old, new = [], [], []
    for host in hosts:  # The second night drops a table, so the first night's pack is partly garbage.
        table = bytearray(os.urandom(SIZE // 2).hex().encode())
        old.append(dump(c, host, table + os.urandom(SIZE // 4)))
        new.append(dump(c, host, table))
        table[::20_000] = b"x" * len(table[::20_000])
        tables.append(table)
    c.wait_listed(old + new)
    c.must(0, "forget", *old)
    until("the trash is empty", lambda: c.ask(0, "trash") == [])
    running = [begin(c, host) for host in hosts]
    time.sleep(1)
    with ThreadPoolExecutor(DUMPS) as pool:
        for i, (process, table) in enumerate(zip(running, tables)):  # gc first waits 2 s for running backups.
            pool.submit(feed, process, table, 0 if CONTROL else 1.8 + 0.012 * i)
        time.sleep(3 * CONTROL)
        say(c.must(0, "gc"))
    say(c.must(0, "gc"))
    errors = [process.communicate()[1].decode().strip() for process in running]
    return [f"exit {process.returncode}: {error}" for process, error in zip(running, errors) if process.returncode]


with cluster(sites=2) as c:
    for turn in range(TRIES):
        if failed := one_try(c, [f"db{turn}-{i}" for i in range(DUMPS)]):
            break
        c.must(0, "forget", *c.listed(0))
        until("the trash is empty", lambda: c.ask(0, "trash") == [] == c.ask(1, "trash"))
        for site in c.sites:
            c.must(site, "gc")
    verdict(not failed, f"in try {turn + 1}, {len(failed)} of {DUMPS} dumps fail, with no fault; {failed[:1]}")

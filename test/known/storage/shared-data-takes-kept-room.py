"""A host had copies of another's files, and replaces them with 20 MB of its own and a long log.
A full site can free nothing for that. Then a host of the full site backs up 15 MB. CONTROL: no policy covers the first host."""
import sys; sys.dont_write_bytecode = True
from disks import *


def tidy():
    c.call(0, "policy", "apply")
    time.sleep(2)
    for site in c.sites:
        c.call(site, "gc", timeout=60)


def night(megabytes=0, *args):
    if megabytes:
        remove(tree)
        random_tree(tree, megabytes, MB)
        (tree / "log").write_bytes(b"all is well\n" * 2 * MB)
    return c.backup(0, tree, "render", *args)


with cluster(sites=2) as c:
    tree, archive = c.work / "render", random_tree(c.work / "archive", 100, MB)
    c.must(0, "policy", "set", "short", "--host", "other" if CONTROL else "render", "--keep-last", "1", "--force")
    c.backup(0, archive, "archive", "--wait-for", "all")
    for _ in range(2):  # The job replaces its data regularly.
        night(20, "--wait-for", "all")
    remove(tree)
    shutil.copytree(archive / "d0", tree / "d0")
    shutil.copytree(archive / "d1", tree / "d1")
    last = night(0, "--wait-for", "all")
    until("one night is left", lambda: tidy() or CONTROL or len(c.listed(1)) == 2 and not c.must(1, "trash"))
    tidy()
    used = brief(c, 1)["used"][0]
    c.kill_site(1, sig=signal.SIGTERM)
    for node in c.nodes:
        set_capacity(c.config(1, node), (used + 32) * 10 // 9)
    c.start_site(1)
    c.wait_healthy(1)
    until("s1 takes no copies", lambda: "takes no copies" in str(brief(c, 1)["warnings"]), 20)
    before = brief(c, 1)["free"][0]
    newest = [night(20), night()][-1]
    arrived = within(30, lambda: tidy() or newest in c.listed(1))
    for _ in range(4):
        tidy()
    after, reply = brief(c, 1)["free"][0], try_backup(c, 15, "local", site=1)
    say(reply.err[-300:], brief(c, 1), c.must(1, "trash"))
    verdict(reply.rc == 0, f"s1 {'fetched' if arrived else 'did not fetch'} the copy, and {'lists' if last in c.listed(1) else 'has let go'} the "
                           f"old night; free room went from {before} to {after} MB, and its own host's backup exits {reply.rc}")

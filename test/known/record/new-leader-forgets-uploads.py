from concurrent.futures import ThreadPoolExecutor
import sys; sys.dont_write_bytecode = True
from common import *

with ThreadPoolExecutor() as pool, cluster(sites=1) as c:
    def added() -> int:
        return sum(host["added_bytes"] for host in c.ask(0, "usage") or [])

    end = c.work / "end"
    dump = f'head -c {100 * MB} /dev/urandom; until [ -e "$0" ]; do sleep 0.1; done'
    backup = pool.submit(c.must, 0, "backup", "--host", "web", "--stdin-from-command", "--stdin-filename", "dump", "--", "sh", "-c", dump, end, cache="web")
    try:
        until("most of the dump is counted", lambda: added() > 60 * MB)
        if not CONTROL:
            c.kill(0, leader(c, 0))
            until("the site answers again", lambda: c.call(0, "usage").rc == 0)
    finally:
        end.touch()
    backup.result()
    counted = added()
    c.must(0, "quota", "set", "web", "--host", "web", "--nightly", f"{110 * MB}B")
    second = c.call(0, "backup", random_tree(c.work / "b", 20, MB), "--host", "web", "--dataset", "files", cache="web")
    verdict(counted >= 100 * MB and "quota" in second.err,
            f"usage counts {counted // MB} of 100 MB; 20 MB more under a new quota of 110 MB: {said(second)}")

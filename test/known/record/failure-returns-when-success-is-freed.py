import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1) as c:
    def failed(host: str) -> bool:
        return any(row["host"] == host and "failed" in row["findings"] for row in c.must(0, "report")["datasets"])

    def comes_back(host: str) -> bool:
        source = c.work / host
        until("the failure is shown", lambda: c.call(0, "backup", source, "--host", host).rc and failed(host))
        snapshot = c.backup(0, random_tree(source, 1, 100), host)
        until("the failure has ended", lambda: not failed(host))
        if not CONTROL:
            c.must(0, "forget", snapshot)
        c.must(0, "gc")
        return within(10, lambda: failed(host))

    # The leader removes ended failures once a minute, which may fall within one try.
    back = any(comes_back(f"web-{i}") for i in range(4))
    verdict(not back, f"a failure that a later backup had ended is shown again: {back}")

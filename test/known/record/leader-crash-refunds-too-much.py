"""A host sends large files, small files and large files again, past its quota. The leader crashes while small ones are under way.

It must have taken that upload itself, so several hosts take their turn. In the control a follower crashes in the same way.
"""

import sys; sys.dont_write_bytecode = True
from common import *
from concurrent.futures import ThreadPoolExecutor

QUOTA = 30 * MB

with cluster(sites=1) as c, ThreadPoolExecutor() as pool:
    # A slower network keeps each upload under way for longer.
    c.mesh.run(0, "tc qdisc replace dev lo root tbf rate 250mbit burst 256k latency 400ms".split())

    def stored():
        with contextlib.suppress(FileNotFoundError):
            return sum(f.stat().st_blocks * 512 for node in c.nodes for f in (c.data(0, node) / "shards").rglob("*"))

    def received(node):
        return int(Path(f"/proc/{c.running[0, node].pid}/io").read_text().split()[1])

    def await_upload(taker, backup):
        """Returns when that node has taken an upload from the host, and begins to pass it on."""
        while not backup.done():
            start, since = [received(node) for node in c.nodes], time.monotonic()
            took = False
            while not backup.done() and (took or time.monotonic() - since < 0.05):
                grown = [received(node) - start[node] for node in c.nodes]
                own, others = grown.pop(taker), max(grown)
                if others > 200_000:
                    if took:
                        return
                    break
                took = own > 400_000

    for turn in range(8 if CONTROL else 30):
        profile = host_with_quota(c, f"web{turn}", QUOTA)
        files = c.work / "files"
        random_tree(files / "a", 165, 100_000)
        random_tree(files / "b", 5000, 100)
        random_tree(files / "c", 15, MB)
        victim, before = (leader(c, 0) + CONTROL) % len(c.nodes), stored()
        backup = pool.submit(c.call, 0, "backup", files, "--limit-upload", "8M", profile=profile, cache=f"web{turn}")
        while (stored() or 0) < before + 47 * MB and not backup.done():
            time.sleep(0.01)
        await_upload(victim, backup)
        c.running[0, victim].kill()
        c.kill(0, victim)
        reply = backup.result()
        if reply.rc == 0:
            assert c.restores(0, json.loads(reply.out.splitlines()[-1])["id"], files)
            charged = next(u["added_bytes"] for u in c.must(0, "usage") if u["host"] == f"web{turn}")
            verdict(False, f"under a quota of 30 MB, a backup of 32 MB of new random data is saved, and charged as {charged / MB:.1f} MB")
        assert "past its quota" in reply.err, said(reply)
        c.start_node(0, victim)
        c.wait_healthy(0)
        remove(files)
    verdict(True, "under a quota of 30 MB, each backup of 32 MB is refused, although a node crashed under it")

import sys; sys.dont_write_bytecode = True
from core import *

# One follower of three can open no connection to the others, as behind a wrong outbound rule, but it accepts theirs.
# The operator stops another node if `status` says that this is safe. In the control there is no such rule.
with cluster(sites=1, start=False) as c:
    mark_nodes(c)
    c.start()
    c.backup(0, random_tree(c.work / "first", 4, 100_000), "web")
    lame, other = (node for node in c.nodes if node != leader(c, 0))
    if not CONTROL:
        drop(c, 0, lame, *(f"tcp dport {7401 + node}" for node in c.nodes if node != lame))
    time.sleep(20)
    answers = [c.status(0) for _ in range(3)]
    print([(s.get("answered_by"), s.get("healthy"), s.get("safe_to_stop_a_node"), s.get("problems"), s.get("warnings")) for s in answers])
    if not any(s.get("safe_to_stop_a_node") for s in answers):
        verdict(True, "`status` says that it is not safe to stop a node")
    c.kill(0, other, sig=signal.SIGTERM)
    reply = c.call(0, "backup", random_tree(c.work / "second", 4, 100_000), "--host", "web", cache="web", timeout=65)
    verdict(reply.rc == 0, f"`status` said healthy {[s.get('healthy') for s in answers]} and safe to stop a node; "
                           f"after that a backup: {said(reply)} in {reply.seconds:.0f} s")

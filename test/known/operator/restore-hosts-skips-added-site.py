import sys; sys.dont_write_bytecode = True
from ops import *

# A restorer's profile is older than s1. The link between the sites is down, and a host backs up at s1. A recovery machine with
# an empty cache reaches both sites. In the control, the profile is made after `site add`.
with cluster(sites=1, trash="168h") as c:
    profile = c.work / "restorer.profile"
    if not CONTROL:
        c.must(0, "operator", "add", "rita", "--role", "restorer", "--out", profile)
    files = tree(c, "tree")
    c.backup(0, files, "web")
    c.must(0, "site", "add", "s1", *(c.address(1, node) for node in c.nodes), "--kit", c.kit)
    c.start_site(1)
    c.wait_healthy(1)
    c.backup(0, files, "web", "--wait-for", "all")
    if CONTROL:
        c.must(0, "operator", "add", "rita", "--role", "restorer", "--out", profile)
    c.mesh.partition(0, 1)
    (files / "newest").write_text("last night's work")
    c.backup(1, files, "web")

    wrong = []
    for command in ["restore-hosts", "web"], ["restore", "latest", "--host", "web"]:
        target = c.work / command[0]
        reply = c.call(3, *command, "--target", target, profile=profile, cache=command[0], site=None, as_json=False)
        note(reply.out, reply.err)
        if reply.rc == 0 and not any(target.rglob("newest")) and "s1" not in reply.err:
            wrong.append(command[0])
    verdict(not wrong, f"commands that exit 0 with an older snapshot, and do not mention s1: {wrong}")

from common import *

with cluster(sites=2) as c:
    token, profile, spare = c.work / "web.token", c.work / "web.profile", c.work / "spare.profile"
    tree = random_tree(c.work / "tree", 3, 1000)
    c.must(1, "token", "add", "web", "--hosts", "web*", "--out", token)
    if not CONTROL:
        cut_off(c, 1)
    c.must(1, "enrol", "web", "--out", profile, profile=token)
    if CONTROL:
        until("s0 knows the host", lambda: any(x["role"] == "host" for x in c.must(0, "credential", "list")))
    c.kill_site(1, wipe=True)
    c.isolate(1, cut=False)
    c.start_site(1)
    c.wait_healthy(1)
    c.must(0, "backup", tree, profile=profile, cache="web")

    # The administrator makes a second profile for the host, as for a trial restore, and revokes it afterwards.
    c.must(0, "host", "add", "web", "--out", spare)
    print(said(c.call(0, "backup", tree, profile=profile, cache="web")))
    key = next(x["key"] for x in c.must(0, "credential", "list") if x["role"] == "host" and x["site"] == "s0")
    c.must(0, "credential", "revoke", "--key", key)
    time.sleep(2)
    reply = c.call(0, "backup", tree, profile=profile, cache="web")
    verdict(reply.rc == 0, f"the host's backup after the other key was revoked: {said(reply)}")

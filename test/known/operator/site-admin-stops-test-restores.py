import sys; sys.dont_write_bytecode = True
from ops import *

# The administrator of s0 turns the test restores off, and s1 is watched while it is cut off from s0. In the control nobody does.
with cluster(sites=2) as c:
    ada = c.work / "ada.profile"
    c.must(0, "operator", "add", "ada", "--role", "admin", "--out", ada)
    c.must(0, "test-restore", "--every", "2s")
    if not CONTROL:
        reply = c.call(0, "test-restore", "--every", "0s", profile=ada, cache="ada")
        note(f"the site's administrator gets exit {reply.rc}")
    c.backup(0, tree(c, "first"), "first", "--wait-for", "all")
    c.isolate(0)
    c.backup(1, tree(c, "tree"), "web")

    def row():
        lines = c.call(1, "report", "--all", as_json=False).out.splitlines()
        return next(" ".join(line.split()) for line in reversed(lines) if line.startswith("web ") and "default" in line)

    verdict(within(45, lambda: "not yet" not in row()), f"the report at s1 on a host that backs up there: {row()}")

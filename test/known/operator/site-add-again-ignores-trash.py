import sys; sys.dont_write_bytecode = True
from ops import *

# `site add` is run again, before the new nodes have started, with the --trash that was left out. In the control the first
# command has it.
with cluster(sites=1) as c:
    add = ["site", "add", "s1", *[c.address(1, node) for node in c.nodes], "--kit", c.kit]
    if not CONTROL:
        c.must(0, *add)
    reply = c.call(0, *add, "--trash", "30d")
    if reply.rc:
        verdict(True, f"the command is refused: {reply.err.strip()}")
    c.start_site(1)
    c.wait_healthy(1)
    snapshot = c.backup(0, tree(c, "tree"), "web", "--wait-for", "all")
    c.must(1, "forget", snapshot)
    days = c.must(1, "trash")[0]["left_s"] / 86400
    verdict(days > 29, f"`site add --trash 30d` exits 0; a snapshot can be undeleted at the new site for {days:.0f} days")

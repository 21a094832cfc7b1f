"""The runbook's step 2 for a full site: add a node. It is wrong about one time in eight. The control adds it before the site is full."""
import sys; sys.dont_write_bytecode = True
from disks import *


def set_capacity(config, megabytes):
    """Takes effect at the node's next start."""
    text = re.sub(r"(?m)^capacity = .*\n", "", config.read_text())
    config.write_text(text.replace("\ncache = ", f"\ncapacity = '{megabytes}MB'\ncache = ", 1))


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, file=sys.stderr, flush=True)


with cluster(sites=1, start=False) as c:
    for node in c.nodes:
        set_capacity(c.config(0, node), 200)
    c.start()

    def add_node():
        c.must(0, "node", "add", "s0-4", c.address(0, 3), "--kit", c.kit)
        set_capacity(c.config(0, 3), 200)
        c.start_node(0, 3)
        until("the node is up", lambda: [n["state"] for n in c.status(0).get("nodes", [])] == ["up"] * 4)

    for i in range(9 if CONTROL else 30):
        if try_backup(c, 16, f"old{i}").rc:
            break
    say(brief(c))
    if not CONTROL and not brief(c)["full"]:
        raise RuntimeError("the site did not fill")
    add_node()
    if CONTROL:
        time.sleep(15)
        for i in range(2):
            try_backup(c, 16, f"more{i}")
    within(90, lambda: brief(c)["full"] is False)
    c.call(0, "gc")
    state, reply = brief(c), try_backup(c, 30, "new")
    say(state, reply)
    verdict(reply.rc == 0, f"with a fourth node, MB used {state['used']}, free {state['free']}; a backup of 30 MB exits {reply.rc}")

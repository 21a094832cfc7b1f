import sys; sys.dont_write_bytecode = True
from ops import *

# s0 has been upgraded. s1 runs, takes backups and keeps its trash for 30 days, but has yet to be upgraded. In the control it has been.
with cluster(sites=2, program=PREVIOUS, start=False) as c:
    for node in c.nodes:
        config = c.config(1, node)
        config.write_text("".join("trash = '30d'\n" if line.startswith("trash") else line for line in config.read_text().splitlines(True)))
    c.start()
    source = tree(c, "tree")
    snapshot = c.backup(0, source, "web", "--wait-for", "all")
    c.program = PROGRAM
    for site in (1, 0) if CONTROL else (0,):
        c.kill_site(site, sig=signal.SIGTERM)
        c.start_site(site)
    until("s0 answers", lambda: snapshot in c.listed(0))
    time.sleep(10)
    state = c.call(0, "site", "list", as_json=False).out
    other = PROGRAM if CONTROL else PREVIOUS
    only = c.backup(1, tree(c, "other"), "db", program=other)
    reply = c.call(0, "site", "retire", "s1", as_json=False)
    said = c.call(0, "site", "lost", as_json=False)
    note(state, reply, said)
    verdict(reply.rc != 0, f"site retire without --force exits {reply.rc}: {(reply.out + reply.err).strip()[:120]!r}; "
                           f"site lost: {(said.out + said.err).strip()!r}; s0 has the last backup of s1: {only in c.listed(0)}")

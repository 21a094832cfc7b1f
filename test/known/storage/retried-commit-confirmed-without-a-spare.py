"""A site of three loses power just after a commit, so that the host misses the answer. It starts again without two nodes' disks,
and the host repeats its commit. The third disk is then lost. CONTROL: only one disk is missing after the power cut."""
import sys; sys.dont_write_bytecode = True
from disks import *
from retried import backup_missing_its_answer, confirmed, delays

for delay in delays():
    with cluster(sites=1, start=False) as c:
        disks = give_disks(c)
        c.start()
        tree = random_tree(c.work / "tree", files=2, size=5000)

        def power_cut(_: str) -> None:
            c.kill_site(0)
            for disk in disks[2 if CONTROL else 1:]:
                remove(disk)
            c.start_site(0)
            until("the site knows its spares", lambda: c.status(0).get("storage", {}).get("spares") == int(CONTROL))

        reply = backup_missing_its_answer(c, tree, delay, power_cut)
        if reply is None:
            continue
        if not (saved := confirmed(reply)):
            verdict(not CONTROL, f"the backup is not confirmed: {reply.err[-200:]}")
        c.kill(0, 0)
        remove(disks[0])
        c.start_node(0, 0)
        survives = within(120 if CONTROL else 15, lambda: c.restores(0, saved, tree, timeout=120 if CONTROL else 15))
        verdict(survives, f"the backup exits {reply.rc}, and without one more disk it {'restores' if survives else 'is lost'}")

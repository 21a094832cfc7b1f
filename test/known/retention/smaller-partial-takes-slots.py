import sys, pathlib; sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
from case import *

# A job names a path that does not exist, so each of its snapshots is partial. After three nights a further source,
# with three tenths of the data, is missing too. In the control only that one is ever missing.
with cluster(sites=1) as c:
    home, mail, stale = random_tree(c.work / "home", 70, 10_000), random_tree(c.work / "mail", 30, 10_000), c.work / "stale"
    if CONTROL:
        stale.mkdir()

    def night(number):
        (home / "notes").write_text(str(number))
        reply = c.call(0, "backup", home, mail, stale, "--host", "web", cache="web")
        assert reply.rc in (0, 3), reply
        return json.loads(reply.out.splitlines()[-1])["id"]

    with_mail = {night(number) for number in range(3)}
    remove(mail)
    for number in range(3, 6):
        night(number)
    c.must(0, "policy", "set", "all", "--host", "*", "--keep-last", "3")
    print(c.call(0, "policy", "apply", as_json=False).out)
    kept = len(with_mail & c.listed(0))
    verdict(kept == 3, f"--keep-last 3 has kept {kept} of the 3 snapshots that have the missing source")

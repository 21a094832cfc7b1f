"""40 exports, named DATE-DEPOT.csv, are written again under a new date, with one line changed. CONTROL: named DEPOT-DATE.csv."""

import sys; sys.dont_write_bytecode = True
from common import *

with cluster(sites=1, trash=WEEK) as c:
    tree, prices, ids = c.work / "exports", os.urandom(25_000).hex(), []
    tree.mkdir()
    depots = [prices + os.urandom(25_000).hex() for _ in range(40)]
    for date in "2027-01-01", "2027-02-01":
        for file in tree.glob("*.csv"):
            file.unlink()
        for i, rows in enumerate(depots):
            (tree / (f"{i}-{date}.csv" if CONTROL else f"{date}-{i}.csv")).write_text(f"# as of {date}\n{rows}\n# end of {date}\n")
        ids += nights(c, 5, tree, "web")
    flagged, reported = sum(bool(flags(c, 0, id)) for id in ids), findings(c, 0, "web")
    set_policy(c, "--keep-last", "3")
    apply_policy(c)
    kept = sorted(ids.index(id) + 1 for id in c.listed(0))
    verdict(not flagged and len(kept) == 3, f"the files were only renamed and edited: {flagged} backups are flagged, "
                                            f"report {reported}, and --keep-last 3 kept nights {kept} of {len(ids)}")

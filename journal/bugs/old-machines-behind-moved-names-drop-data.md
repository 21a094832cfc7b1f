# The old machines of a rebuilt site give up its last backups if their DNS names now lead to the new ones

**Kind:** lost data

**Status:** open

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** "NAT and DNS names work" (docs/deployment.md). If the old machines come back, "the sites copy what only they have", or they "wait for `node recover`" (docs/disaster.md).

**Showed as:** A site whose nodes have DNS names is cut off, confirms a backup and goes dark. `kit rebuild-site` is run without addresses, and the names are pointed at the new machines. The old ones come back.
Two of three set their data aside, start again empty, and log "delete the old data once the site is healthy". The third stays only because it has the name of the new leader.
The site is healthy without a warning, `site lost` is empty, and no site gets the backup. Its bytes stay in `set-aside-*`, which the runbook says to delete. With names of their own for the new machines, it is copied.

**Cause:** `disowns` in `internal/site/consensus/rebuilt.go` tells old machines only by their addresses, which are equal here. `serveJoin` in `join.go` then answers `Diverged` before it checks that the caller is the run which answers at its address.

**Smallest fix:** In `serveJoin`, make that check before any verdict of `Diverged`, and have the refusal say that the machine keeps its data and how to get that. The script asks only that no old machine gives up its data. To hand it over, they must also reach each other, and be reached, under other addresses.

**How to avoid it:** Give the new machines names of their own.

**Test:** `test/known/operator/old-machines-behind-moved-names-drop-data.py`

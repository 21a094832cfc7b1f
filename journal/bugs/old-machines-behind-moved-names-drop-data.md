# The old machines of a rebuilt site give up its last backups if their DNS names now lead to the new ones

**Kind:** lost data

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** "NAT and DNS names work" (docs/deployment.md). If the old machines come back, "the sites copy what only they have", or they "wait for `node recover`" (docs/disaster.md).

**Showed as:** A site whose nodes have DNS names is cut off, confirms a backup and goes dark. `kit rebuild-site` is run without addresses, and the names are pointed at the new machines. The old ones come back.
Two of three set their data aside, start again empty, and log "delete the old data once the site is healthy". The third stays only because it has the name of the new leader.
The site is healthy without a warning, `site lost` is empty, and no site gets the backup. Its bytes stay in `set-aside-*`, which the runbook says to delete. With names of their own for the new machines, it is copied.

**Cause:** `disowns` in `internal/site/consensus/rebuilt.go` tells old machines only by their addresses, which are equal here. `serveJoin` in `join.go` then answers `Diverged` before it checks that the caller is the run which answers at its address.

**Fix:** The leader tells a node to give up its data only once the node's address has led to that very run (`checkAddress`). The refusal says how to hand the data over. A founder's verdict needed no change, since it is sent to an address and names the run.

**Test:** `TestOldMachinesKeepTheirDataIfTheirAddressesLeadToTheNewOnes` in `internal/site/consensus`. The steps in docs/disaster.md were run once on real processes, and the backup was copied.

**Cost:** One more call before the verdict. The hand-over takes an operator, since no site can reach the old machines. [Only they say that they wait](status-omits-old-machines-behind-moved-names.md), and the one with the new leader's name says only that it can't reach the leader.

**Wrong guess:** That entries in `/etc/hosts` on the old machines would do. The other sites then hear of the backup, but can't fetch it.

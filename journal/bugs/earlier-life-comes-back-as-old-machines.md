# After an operator gets a site's earlier data back as `status` says, the whole site calls itself old machines and refuses backups.

**Found by:** A model that wrote none of the code, testing cold starts and rebuilds in place.

**Promise:** If a site has formed without nodes that have data, "`status` says how to get that data back or give it up" (docs/runbook.md). A site gets healthy by itself after faults end (docs/dev/drill.md).

**Showed as:** A site of seven was lost, and `kit rebuild-site` brought it back empty on its first three machines. The other four returned with their data, and `status` said to get that back by starting the three on empty data folders. All seven then ran as one site, which refused backups. `status` said that the site had been rebuilt at three of its own addresses, that these were its old machines, and to stop them for good. No other machines existed. The other way that `status` names, to empty the four, works.

**Cause:** The other site remembers the rebuild and its three addresses. The leader is one of the four, whose configuration is from before it. `Succession` in `internal/snapshots/catalog/machines.go` stands down whenever most of the nodes are not at the rebuild's addresses, even if all the nodes at those addresses are its own members, and up.

**Fix** Machines among which every address of the rebuild is up are the site's present ones.

**Test** `TestMachinesAreSupersededUnlessTheyRunAtTheRebuildsAddresses`, the case with most more.

**Cost** None.

# After an operator gets a site's earlier data back, the site calls itself old machines and refuses backups if one node stays down

**Found by:** A model that wrote none of the code, testing rebuilds in place.

**Kind:** wrong answer

**Promise:** A site takes backups while a majority of its voters is up (docs/runbook.md). If a site has formed without nodes that have data, "`status` says how to get that data back or give it up" (docs/runbook.md).

**Showed as:** A site of seven was rebuilt empty on its first three machines, and the other four returned with their data. As `status` said, the three were stopped and emptied, but only two of them started again.
The six ran as one site, which refused backups. `status` said that they were old machines, and to stop them for good. No other machines existed. If the third starts too, the site takes backups.

**Cause:** [The fix](earlier-life-comes-back-as-old-machines.md) in `Succession` (`internal/snapshots/catalog/machines.go`) resumes only once every address of the rebuild is up. A majority of them would show as well that the rebuilt site can't be running elsewhere.

**How to avoid it:** Start all the emptied nodes, or run `kit rebuild-site` with the nodes that you have.

**Fix:** Machines among which most of the rebuild's addresses are up are the site's present ones.

**Test:** `TestMachinesAreSupersededUnlessTheyRunAtTheRebuildsAddresses`, the case with one down.

**Cost:** None known.

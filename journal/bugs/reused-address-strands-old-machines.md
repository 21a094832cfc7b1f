# If a rebuilt site keeps one of its addresses, its returning old machines set their data aside, and the backups that only they have are never copied

**Found by:** A model that wrote none of the code, testing old machines beside a rebuilt site.

**Kind:** loss

**Promise:** "If the old machines come back, they refuse backups once they hear of the new ones from another site, and the sites copy what only they have" (docs/disaster.md).

**Showed as:** A cut-off site of five confirms a backup and loses power. It is rebuilt on four new machines and on its fifth, which is wiped and keeps its address. When power returns to the other four, three of them at once start again as empty nodes,
and log "delete the old data once the site is healthy". Both sites are healthy, `site lost` lists nothing, and the backup is listed nowhere. If the fifth machine gets a new address too, the backup is copied.

**Cause:** Through the shared address the old nodes hear of the new leader, and ask to join it. `serveJoin` in `internal/site/consensus/join.go` answers `Diverged` before it looks for a running node of the same name, and nothing there knows of `Rebuilt`.
The old nodes never restart their own site, so they never stand down or offer anything. Old machines that kept their leader do not stand down either, since `Succession` in `internal/snapshots/catalog/machines.go` takes machines that share one address for one set.

**Fix:** Nodes tell each other from which rebuild their configuration is (`internal/site/consensus/rebuilt.go`). A node disowns one with an earlier configuration if the rebuild changed the site's nodes, and either does not list that one
at its address or has formed afresh. The two are then down to each other, so no old node joins, gives up its data or takes a name. The old machines count a node whose address has been taken as one that came back empty, so two of three restart without a command.
`Succession` takes machines for the rebuild's own only if at least half of their addresses are the rebuild's, and they are up at one of those. They offer their snapshots at the other addresses only.

Rebuilds by earlier releases have no number. For those, `serveJoin` looks for a running node of the same name first, and does not answer `Diverged` to a node that is at neither the member's address nor the configured one.

**Rejected:** To compare the numbers alone would shut out an added node, which keeps its folder when a site is rebuilt in place. To compare lineages alone would miss a rebuild that keeps some disks.

**Test:** `TestOldMachinesHandOverAlthoughTheNewOnesHaveOneOfTheirAddresses` in `test/e2e`, `TestWhichNodesARebuildLeavesBehind` and `TestMachinesAreSupersededUnlessTheyRunAtTheRebuildsAddresses`.

**Cost:** A node that a rebuild with other addresses does not name no longer joins with its old folder, and its log says so. Old machines that have lost their majority to the new ones wait for `node recover`.
A command with an old profile may reach either set while both run.

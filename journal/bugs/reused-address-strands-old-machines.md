# If a rebuilt site keeps one of its addresses, its returning old machines set their data aside, and the backups that only they have are never copied

**Found by:** A model that wrote none of the code, testing old machines beside a rebuilt site.

**Kind:** loss

**Promise:** "If the old machines come back, they refuse backups once they hear of the new ones from another site, and the sites copy what only they have" (docs/disaster.md).

**Showed as:** A cut-off site of five confirms a backup and loses power. It is rebuilt on four new machines and on its fifth, which is wiped and keeps its address. When power returns to the other four, three of them at once start again as empty nodes,
and log "delete the old data once the site is healthy". Both sites are healthy, `site lost` lists nothing, and the backup is listed nowhere. If the fifth machine gets a new address too, the backup is copied.

**Cause:** Through the shared address the old nodes hear of the new leader, and ask to join it. `serveJoin` in `internal/site/consensus/join.go` answers `Diverged` before it looks for a running node of the same name, and nothing there knows of `Rebuilt`.
The old nodes never restart their own site, so they never stand down or offer anything. Old machines that kept their leader do not stand down either, since `Succession` in `internal/snapshots/catalog/machines.go` takes machines that share one address for one set.

**How to avoid it:** Give a rebuilt site none of the old addresses while its old machines may return.

**Fix:** None yet.

# A rebuilt site's old machines say that other sites have all their snapshots while they hold the only copy of one in the trash

**Found by:** A model that wrote none of the code, testing old machines beside a rebuilt site.

**Kind:** loss

**Promise:** The sites copy what only the old machines have, and those can be stopped for good when their `status` says so (docs/disaster.md). An expired snapshot can be undeleted for the trash period.

**Showed as:** A cut-off site takes a backup, which is forgotten by mistake. The site loses power and is rebuilt elsewhere. Its old machines return, and within seconds say "other sites have all their snapshots, so stop them for good".
`trash` at the other site offers the snapshot for the whole period. Once the old machines are gone, `undelete` exits 1 and `site lost` lists it. Undeleted before that, it is copied and restores.

**Cause:** `Leftovers` in `internal/snapshots/catalog/machines.go` skips every snapshot that is not `Visible`, so the trash never sets `Needed`. That sites do not fetch trash which they never had is documented, but `status` does not allow for it.

**How to avoid it:** Keep the old machines' disks until the trash period is over.

**Fix:** None yet.

**Considered:** Counting such a snapshot as needed is one line, but old machines release nothing, so it might keep them needed for ever. It was not tried. `status` now says that it leaves the trash out, which is no fix.

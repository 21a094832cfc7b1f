# A rebuilt site's old machines say that other sites have all their snapshots while they hold the only copy of one in the trash

**Found by:** A model that wrote none of the code, testing old machines beside a rebuilt site.

**Kind:** loss

**Promise:** The sites copy what only the old machines have, and those can be stopped for good when their `status` says so (docs/disaster.md). An expired snapshot can be undeleted for the trash period.

**Showed as:** A cut-off site takes a backup, which is forgotten by mistake. The site loses power and is rebuilt elsewhere. Its old machines return, and within seconds say "other sites have all their snapshots, so stop them for good".
`trash` at the other site offers the snapshot for the whole period. Once the old machines are gone, `undelete` exits 1 and `site lost` lists it. Undeleted before that, it is copied and restores.

**Cause:** `Leftovers` in `internal/snapshots/catalog/machines.go` skips every snapshot that is not `Visible`, so the trash never sets `Needed`. That sites do not fetch trash which they never had is documented, but `status` does not allow for it.

**Fix:** Old machines offer a snapshot in the trash for as long as some member can undelete it. They go by the members' releases and not by their own, and pass over a life that a checkpoint has called gone, so they are not needed for ever.
The sites fetch such a snapshot at once, so the old machines need not run for the whole trash period. The same holds for a retired site that is running, and `site lost` lists its trash until that is copied.

At first they fetched it only while no member had it. When the site's new machines came first, the old ones were never dismissed, since they count only other sites' copies.

`ONLY THERE` had the same gap, and now counts the trash. `site retire` and `site lost` say how much of the trash no member has. They do not list it, since `forget` is how an operator takes a snapshot off that list.

**Test:** `TestOldMachinesHandOverTheirTrash` and `TestTheTrashCountsAsOnlyThereAndARetiredSiteHandsItOver` in `test/e2e`, `TestOtherSitesFetchTheTrashOfOldMachinesAlthoughTheNewOnesHaveIt` and `TestOldMachinesAreNeededForTheirTrashUntilTheMembersHaveReleasedIt`.

**Cost:** `status` makes one more pass over the trash. Members still do not copy each other's trash, so `ONLY THERE` can stay above zero until a trash period ends. A snapshot that was given up as lost is copied if its machines return within that period.

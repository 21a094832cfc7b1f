# Once a site that came by `site add` has been rebuilt, nothing in its long trash can be undeleted, although `trash` says 90 days

**Found by:** A model that wrote none of the code, testing the core.

**Promise:** An expired snapshot can be undeleted for the trash period (docs/retention.md). "A long trash period at one site outlasts the rebuild of each site" (CHANGELOG.md).

**Showed as:** s1 was added with `--trash 90d` to a mesh with a short period. A snapshot was forgotten, and s0 released it. s1 lost its disks, rebuilt, and was healthy.
Its `trash` said "UNDELETE HERE for 90d", but `undelete` and `hold` said "site s1 has released snapshot ... for good: so has every other site", and s0 sent the operator to s1.
An undelete worked before the rebuild, and works after it if s1 is a founder. `test/known/core/rebuilt-added-site-cannot-undelete.py` shows it.

**Cause:** `update.admit` in `catalog/members.go` runs whenever `state.Admitted` differs from the site's Join, and marks as `Barred` every life that any site has released.
`Admitted` is only in the site's own state, so a rebuilt site is admitted anew, long after its Join. A founder has no Join, and is spared.
A site that was retired and taken back has a Join too. `Catalog.Trash` does not look at `Barred`, so it shows the full period.

**Fix** A site that is barred from a life, and has not released it, may still undelete or hold the snapshot if it has all of it. That is as good as a commit: a site that has freed it fetches it again. Until it has the data, it says so. Recording the admission in the log would have needed a new kind of record, and would not have helped a site that is taken back.

**Test** `TestAnAddedSiteThatWasRebuiltUndeletesWhatItHasFetchedAgain`. The catalog's model now lets others free such a snapshot, provided that this site supplies it, as it did for a site that is not synced.

**Cost** None.

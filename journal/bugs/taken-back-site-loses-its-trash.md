# A retired site lost its trash when it was taken back

**Found by:** An earlier lead, which its fixer reproduced.

**Promise:** An expired snapshot can be undeleted for the trash period (docs/retention.md).

**Showed as:** s1 kept its trash for 90 days, and was retired while it was down. s0 freed a forgotten snapshot. s1 returned, and its `trash` showed 90 days left. After `site add s1` the trash was empty, and `undelete` knew of no such snapshot.

**Cause:** `applyJoin` in `internal/snapshots/catalog/members.go` takes the sponsor's releases for the newcomer's own. The other sites must, since they may have freed the snapshot. At the newcomer it freed the last copy.

**Fix:** A site that has the whole snapshot takes over no release itself. It is barred instead, so it may undelete by supplying the data, and frees the snapshot when its own period ends. Entries that the first two releases left in a site's log apply as before.

The simulation's `judgeRevival` would have called such an undelete a violation, as it would that of an added site. It now allows one if the site has the whole snapshot, and some site released that before it had heard of the join.

**Test:** `TestASiteThatIsTakenBackUndeletesFromItsTrash`, `TestASiteThatIsTakenBackFreesItsTrashInTime` and `TestAnAddedSiteMayUndeleteOnlyWhatWasReleasedBeforeItJoined`.

**Cost:** The site gets that space back later. The other sites' `trash` does not show such a snapshot, so undelete it at the site that was taken back.

# After an upgrade, a policy expires every old snapshot of a long list for new backups that have none of its files.

**Found by:** A model that wrote none of the code, testing the upgrade.

**Promise:** One job's snapshot never displaces another's. The changelog says that the last snapshots of a job with over 4 KiB of paths, from before the upgrade, stay until they are forgotten.

**Showed as:** An earlier release saved the output of `find data/a data/b`, and in the same dataset `data` with those two excluded. After the upgrade the second job ran three times. `--keep-last 2` then expired all four snapshots of the list, and no listed snapshot had `data/a`. Without the new backups one stays.

**Cause:** The list names its folders, so `oldJobs.read` in `internal/mesh/retention/oldjobs.go` leaves it in the job of their common folder, and only `covers` protects it. But `covers` is true for any heir without `sources`, which is every snapshot of the new release. `backup / --one-file-system` beside an old list from `find /home /srv` has the same shape.

**Fix** One rule replaces the two that went by the length of the list. An old snapshot that holds its folder only in part is of the job of a later one, old or new, if that has all that it has and little more. Otherwise it starts a job of its own.

**Test** `TestAnOldSnapshotGivesWayOnlyToANewOneThatHasItsFiles`.

**Cost** Old snapshots with something excluded at their top stay until they are forgotten if a name there has gone since. Nothing tells that from a list.

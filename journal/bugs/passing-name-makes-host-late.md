# A host whose wildcard matched one more name for two backups is reported `late` for days afterwards, although it misses no backup.

**Found by:** A model that wrote none of the code, testing `report`.

**Promise:** `late` means "The newest backup is more than 26 hours old" (docs/monitoring.md).

**Showed as:** The only job of a host saves `/home/*`. A guest had a home for two backups. Once those were older than the expected interval, `report` called the host `late`, a second after its latest backup.

**Cause:** `currentOf` in `internal/observe/report/current.go` takes the longer list of paths for a second job that has stopped, since it ran twice and the present list was seen before it (`mayPrecede`). It stays due until it is more than `record.JobSpan` old.

**Fix** A job is not due if it ran in one unbroken stretch between runs of the present job, and one of the two names all the paths of the other (`stoodIn`). That also covers a name that was away for a while.

**Test** `TestANameThatAWildcardMatchedForAWhileIsNoJob`.

**Cost** If the earlier runs have been freed, or the name comes twice, the host is still called late, since that looks like a job that has stopped.

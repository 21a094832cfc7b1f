# On a host whose backups are always partial, nights that miss a whole source push all but one of the fuller snapshots into the trash.

**Found by:** A model that wrote none of the code, testing policies on partial snapshots.

**Kind:** broken promise

**Promise:** "Worse snapshots take no slots from better ones. Of two partial ones, a newer one that is a tenth smaller is worse." (docs/retention.md)

**Showed as:** A job names one path that does not exist, so each snapshot is partial. After three nights a source with three tenths of the data is missing too, for three nights. `--keep-last 3` then expires two of the three snapshots that have that source. Without the path that never existed, it keeps all three.

**Cause:** Only `mayReplace` in `internal/mesh/retention/flaws.go` compares the sizes, and that saves the newest of the fuller snapshots. `planSeries` gives out the slots by `flaws`, which is just `partial` for all six.

**Fix:** A record now [says which snapshots have files that it could not read](second-unreadable-folder-expires.md). Where such files make a step of a tenth, `withFuller` runs the policy once more over the snapshots before the step. Deleted files make no such step, so they keep no second set. While a job's newest record is from before version 3, every step counts.
The digest of omitted paths that I had planned would never let a host expire whose unreadable files change name each night.

**Test:** `TestWhatIsKept`, from "a large one takes no slots" to "version 2 does not say what is missing".

**Cost:** An always-partial host keeps a second set of snapshots while a tenth of it is unreadable, as any other host does for one file.

# A folder that is moved, made anew and deleted while the walk is in it raises an alarm

**Found by:** `TestATreeThatChangesDuringItsBackupLosesAndExposesNothing`, run with more seeds than its 200. Seed 3509 fails every time, and did before [the backup heard of reads](../reads-before-deletions.md).

**Showed as:** The snapshot is partial, and the folder is named as "deleted and begun anew while it was being saved". No file is lost or exposed.

**Cause:** While the walk is in `f5`, that folder is renamed and a new `f5` is made, with a file of a name that the old one had. Another file then replaces the renamed folder, which deletes it. So the old folder is gone, and the new one was made in place. That is all that `reportBegunAnew` asks. It does not ask whether the walk had already read all of the old folder, as it had here.

**Fix:** None. [The manual](../../docs/backup.md) promises exit 3 for a folder that is deleted and begun anew while the backup is in it. The test allows only the alarm for two files that need one name, since it takes each of its steps for a single move. Here two steps add up to the manual's case.

**Test:** None beside that seed, which CI does not run.

**Cost:** One partial snapshot that was in fact whole.

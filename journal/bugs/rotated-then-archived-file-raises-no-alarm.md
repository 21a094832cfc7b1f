# A saved file that was renamed, and then moved to another disk, gave way with exit 0

**Found by:** A model that wrote none of the code.

**Showed as:** `mv f f.1; mv ../z/f f; mv f.1 /archive` during a backup. The snapshot lacks the first file, which still exists.

**Cause:** Only a deletion under the saved name raised the alarm. One under a later name looked like the end of a rotation.

**Fix:** The backup retraces the file's renames, and is partial if it was [read under its last name](../reads-before-deletions.md) and then deleted.

**Test:** `TestOnlyAFileThatWasReadBeforeItsDeletionMayHaveMoved`.

**Cost:** A backup exits 3 if a rotation reads the oldest log and deletes it under the same name.

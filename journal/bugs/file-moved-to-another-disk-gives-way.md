# A saved file that had moved to another disk gave way to a new one

**Found by:** A model that wrote none of the code.

**Showed as:** A saved log moves to an archive on another disk, and the next is renamed into its place. The backup exits 0 without the log.

**Cause:** Such a move ends in a deletion, which the backup did not tell from an overwrite.

**Fix:** The backup hears of deletions and [of reads](../reads-before-deletions.md). A saved file that was read and deleted stays, or else the snapshot is partial. Keeping every deleted file [lost others, and was undone](../contested-names.md#a-deletion-may-be-a-move).

**Test:** `TestOnlyAFileThatWasReadBeforeItsDeletionMayHaveMoved` and `TestWhateverBecomesOfASavedFileAndItsNameNothingIsLeftOutInSilence`.

**Cost:** Four calls for each of the first 4,096 folders of a disk, an event for each file that is read, and up to 25 MB. `rm a/f; mv z/f a/f` during a backup can make it exit 3.

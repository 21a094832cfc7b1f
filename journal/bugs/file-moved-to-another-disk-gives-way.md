# A saved file that had moved to another disk gave way to a new one

**Found by:** A model that wrote none of the code.

**Showed as:** A saved log moves to an archive on another disk, and the next is renamed into its place. The backup exits 0 without the log.

**Cause:** Such a move ends in a deletion, which the backup did not tell from an overwrite.

**Fix:** Only in part. The backup hears of deletions, and is partial if a file from another folder that may be older takes a deleted one's name. Keeping the deleted file [lost others, and was undone](../contested-names.md#a-deletion-may-be-a-move).

**Test:** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed`, in the cases with another disk. `test/known/run files` shows the rest.

**Cost:** A call for each of the first 4,096 folders of a disk, more events to read, and up to 4 MB. `rm a/f; mv z/f a/f` during a backup can make it exit 3.

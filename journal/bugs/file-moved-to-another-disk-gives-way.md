# A saved file that had moved to another disk gave way to a new one

**Found by:** A model that wrote none of the code.

**Showed as:** A saved log moves to an archive on another disk, and the next is renamed into its place. The backup exits 0 without the log.

**Cause:** Such a move ends in a deletion, which the backup did not tell from an overwrite.

**Fix:** The backup hears of deletions. A new file with times of its own displaces only a file that was overwritten. An older file still displaces a deleted one, [which may be a loss](../contested-names.md#a-deletion-may-be-a-move).

**Test:** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed`, in the cases with another disk.

**Cost:** A call for each of the first 4,096 folders of a disk, more events to read, and up to 4 MB. If a saved file is really deleted and a new one is renamed into its place, the snapshot has the deleted one, and says so.

# What was renamed during a backup was left out in silence

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** Exit 0, and the snapshot had the folder under neither name. `restore --delete` then removed it.

**Cause:** Whatever was listed and then not found counted as deleted.

**Fix:** Listing the folder again, the first idea, misses two cases in which nothing vanishes: a log that is rotated and made anew, and a move from a folder that the walk has yet to list into one that it has passed.
Marking every folder with a vanished entry would have stopped `restore --delete` wherever a temporary file came and went.

Every such move changes a folder before the walk is done with it. If any folder has changed since the pass began, the sources are searched for what is older than the pass, has been touched since,
and was met under no name. If there is any, the backup makes one more pass. What that one misses too is named, with exit 3, and the folders that changed under it are marked partial.

**Test:** `TestWhatIsMovedDuringABackupIsSaved`, `TestWhatKeepsMovingIsReported` and `TestChangesThatHideNothingCostNoSecondPass` in `internal/host/backup`.

**Cost:** One more `stat` for each folder, and 16 bytes for each entry in a temporary file. On a host whose folders change during the backup, they are all listed a second time. A second pass reads the changed files again.
A busy mail spool may now exit 3. The search goes by the file system's times, so it can miss a move on a server whose clock is behind, or that of a file being written where there are no birth times.
After exit 3, the folder that something was moved into is not marked if it had been saved by then.

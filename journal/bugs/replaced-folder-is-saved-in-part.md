# A folder that is replaced during a backup is saved in part, with exit 0

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** loss

**Promise:** "If something is moved during the backup and would be missed, the backup goes through the sources once more", and exit 0 means "saved, with everything that you asked for" (docs/backup.md).

**Showed as:** A deployment writes a new version of a folder, swaps it in by a rename, and deletes the old one, in which the backup is. Every path existed at every moment, but the snapshot has 20 of 400 files, and the exit code is 0.

**Cause:** `stillListed` in `internal/host/backup/vanished.go` lists the deleted folder through its open descriptor, so the files count as vanished. `mayHaveMoved` in `moves.go` passes over the folder that took its place, because that was born after the pass began.

**Fix:** If names have come or gone in a folder or below it during the pass, `checkReplaced` looks at the folder's name again. If that leads to something else, the backup makes its second pass, and in that one it names the folder and exits 3. Vanished names alone would not do: a subfolder may be emptied before it is listed.

**Test:** `TestAFolderThatIsReplacedIsSavedWhole`, `TestAFolderThatKeepsBeingReplacedIsReported` and `TestAReplacedFolderThatStaysWholeCostsNoSecondPass`.

**Cost:** A second pass when it happens.

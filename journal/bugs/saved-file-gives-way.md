# A saved file gives way to a new one with exit 0, or a backup exits 3 for nothing

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Showed as:** A file moved to another disk during the backup, and another took its name. The snapshot lacked it on an overlay, after a flood of events, in the seventeenth subvolume, and after five ways of copying it. Three ordinary ways of replacing a file or folder gave exit 3.

**Cause:** The backup guessed from the kernel's events which of two files to drop.

**Fix:** It [keeps both](../displaced-files.md), and listens to nothing.

**Test:** `TestBothFilesOfANameAreKeptWhetherOrNotTheFirstWasRead`, `TestBothFilesAreKeptOnEachKindOfDisk` and `TestWhateverBecomesOfASavedFileAndItsNameNothingIsLeftOut`.

**Cost:** A restore may have one more folder.

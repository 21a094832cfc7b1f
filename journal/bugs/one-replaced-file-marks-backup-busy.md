# One replaced file marks a backup of two disks as busy

**Found by:** A model that wrote none of the code.

**Kind:** promise

**Promise:** A snapshot is busy if folders never rest during the second look.

**Showed as:** After one `sed -i` during the walk, `restore --delete` deleted nothing.

**Cause:** Any new file under a saved name counted as a possible move from another disk.

**Fix:** Only a file that the walk may have missed marks the snapshot.

**Test:** `TestAFileThatIsReplacedOnceDoesNotMakeTheBackupBusy`.

**Cost:** A file that moves between disks onto a saved name and is then edited is still missed, and the snapshot is no longer busy for it.

# A restore installs another restore's unfinished file

**Found by:** A model that wrote none of the code, as a lead without a script.

**Kind:** wrong answer

**Promise:** A snapshot restores to byte-identical data.

**Showed as:** With two restores into one target, the first reports a file as restored that holds zeros.

**Cause:** Both use the same temporary name. Once the first has set the file's mode, the second can't adopt it, so it removes it and begins its own. The first renames that.

**Fix:** A restore checks that the temporary name is still its own file. On Linux it checks again after the rename, and holds the inode meanwhile so that its number is not reused.

**Test:** `TestAnotherRestoresUnfinishedFileIsNotInstalled`.

**Cost:** Six system calls for each renamed file. The restore that loses the race fails for that file. If it loses between the check and the rename, [the unfinished file has the real name](losing-restore-leaves-unfinished-file.md) until the restore is repeated. Elsewhere than on Linux, the moment between the check and the rename is not covered.

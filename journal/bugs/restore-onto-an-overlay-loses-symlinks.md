# A power cut after a restore onto an overlay lost its symlinks

**Found by** reading the fix for ext4 without a journal.

**Showed as** missing symlinks after exit 0 and a power cut, if the disk beneath the overlay had no journal.

**Cause.** An overlay does not tell what is under it, and was taken to have a journal.

**Fix.** A restore that has made a symlink or special file on an overlay ends with `syncfs`.

**Test.** `TestSpecialFilesAndNewFoldersSurviveAPowerCut`, case "special files on an overlay".

**Cost.** Such a restore waits for other programs' writes to the same disk. That was not timed on an overlay. On a plain disk beside heavy writers, [it has taken minutes](../durable-restores.md#symlinks-without-a-journal).

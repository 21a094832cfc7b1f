# The conversion dropped its copies if the old disk went away

**Found by** The model that fixed the faults of disks, reading the code for the same mistake.

**Showed as** Shards that had just been copied into volumes were dropped, although the originals were out of reach.

**Cause** A file that was not there after its move was taken to have been dropped on the way. Likewise, a folder that could not be listed had no such files.

**Fix** The mover is told of a drop. A folder that can't be listed may have files, and one that can't be examined is reported with its disk.

**Test** `TestOnlyADropDuringItsMoveTakesTheCopyOfAFileOfTheFirstRelease` and `TestFilesOfTheFirstReleaseOutlastAFolderThatCannotBeListed`.

**Cost** None.

# A backup of an idle home folder marks itself busy

**Found by:** A model that wrote none of the code.

**Kind:** promise

**Promise:** `busy` tells of a source that kept changing.

**Showed as:** `restore --delete` deleted nothing, and the snapshot held the backup's temporary files.

**Cause:** The sweep made a temporary file in the cache, which lay in the source.

**Fix:** The running backup's cache folder is saved empty, and that file is made before the first sweep.

**Test:** `TestABackupsOwnTemporaryFilesDoNotMakeItBusy`.

**Cost:** None.

# A private folder that was restored onto a new disk became readable by all

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** mode 755 and root in place of 700 and its user.

**Cause.** Only an empty target takes the folder's metadata, and lost+found counted.

**Fix.** It no longer does. A target with other content keeps its mode, and a warning says so if all can enter it and could not enter the folder.

**Test.** `test/e2e/testdata/host/restore-new-disk.sh`.

**Cost.** None.

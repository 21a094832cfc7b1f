# The names of damaged files were shown to viewers, and lay unencrypted in every data folder

**Found by** a model that wrote none of the code, testing access.

**Showed as** a file's name in a viewer's `status` and `report --all`, and in `grep` of the data folders.

**Cause.** The site's record of damage and the catalog's record of a failed test restore held paths, and any operator got both.

**Fix.** The record of damage is encrypted, and `status` names the files only to administrators and restorers. A failed test restore names the file to the administrator who asked, and is recorded and logged without it.

**Test.** `TestNoViewerAndNoDataFolderGetsAFilesName` and `TestATestNamesWhatARestoreWouldMiss`.

**Cost.** `report` names the damaged files only of the site that answers, and none for a failed test restore. What earlier releases have written stays on the disks, but is not shown to viewers.

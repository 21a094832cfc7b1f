# A viewer read in the audit log the name of each file that was downloaded from the console

**Found by** a model that wrote none of the code, testing access.

**Showed as** an entry with the file's whole path, which every data disk held too.

**Cause.** The path was part of the entry's text, and every operator got entries as they were stored.

**Fix.** The path is stored encrypted, and put back only for a reader who may read files. Viewers get the entries of earlier releases without it too. The node's log names the snapshot instead.

**Test.** `TestNoViewerAndNoDataFolderGetsAFilesName` and `TestAViewerSeesNoPathThatAnEarlierReleaseLogged`.

**Cost.** The log keeps a path's first 4,096 characters. What earlier releases have written stays on the disks.

# A restore did not try whether ß and ss are one name, and a dry run foretold no clash of names

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** a dry run with exit 0 onto exFAT, where the restore then failed for `Report` and `report`. The loss of `ß` to `ss` comes from reading the code: no file system at hand folds them.

**Cause.** Only names with the same upper case were tried against each other, but ext4 and APFS fold fully. A dry run skipped the trial, which writes.

**Fix.** `foldName` folds fully and drops the characters that file systems ignore. A dry run looks up a name of the nearest existing folder in another case.
If that shows that case is ignored, it foretells the failure. If the folder has no such name, or the two differ in more than case, it says that it can't tell.

**Test.** `TestNamesThatAFileSystemMayFoldAreAlike`, `TestAsAnAdministratorWould/restore-case`.

**Cost.** A dry run into an empty folder has a note for each such pair, also where case counts.

# A rebuilt site was healthy beside the only copy of a backup that it had heard of

**Found by** a model that wrote none of the code.

**How it showed.** Over a slow link, another site had a backup's record but not its data. The site was rebuilt, and its old disks turned up. `status` was healthy, and did not say that they held the lost backup.

**Cause.** Only snapshots of which the site had not heard counted as stranded.

**Fix.** So does each that the old catalog lists and no site has whole, until it is forgotten or the old folders are deleted.

**Test.** `TestARebuiltSiteNamesSuchABackupAlthoughItsRecordHadSpread` in `test/disks`.

**Cost.** A node with such folders looks up those snapshots for each `status`, until its site lists them.

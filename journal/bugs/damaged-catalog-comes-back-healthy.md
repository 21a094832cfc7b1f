# A site came back healthy from a damaged copy of its catalog

**Found by** a model that wrote none of the code.

**How it showed.** Each node's copy had one bad sector, in different places. The site came back without its last backup and a lock, called itself healthy, and deleted the files.

**Cause.** A file was read only up to its first damage, and never with another. The known loss was only logged.

**Fix.** A node whose copy is damaged reads the other nodes' files with its own, and so does `--from`. A file that may still have more than the site is kept, and the site is not healthy until `disk accept-loss`. The file itself is the record of the loss, so no new replicated state is needed.

**Test.** `TestDamagedFilesAreReadTogether` in `internal/site/statefile`. `TestCopiesWithDamageInDifferentPlacesLoseNothing` and `TestASiteWhoseLastChangeHasRottedSaysSo` in `test/disks`.

**Cost.** A torn last write can't be told from a rotten one, so it too needs an operator's word after a return from the disks.

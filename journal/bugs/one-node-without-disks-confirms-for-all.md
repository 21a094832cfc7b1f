# One node without `--disk` let a site confirm what no disk had

**Found by** a model that wrote none of the code, from reading it.

**How it showed.** Three nodes of four had a disk, and all three disks were away. A lock was confirmed. After the site had come back from the disks, the snapshot could be forgotten.

**Cause.** A round refused nothing if any node answered that it had been given no disk.

**Fix.** A round refuses unless such nodes are more than two, or half of the site. To refuse always would let one failed disk stop a site that has only begun to get disks.

**Test.** `TestOneNodeWithoutDisksDoesNotConfirmWhatNoDiskHas` in `test/disks`.

**Cost.** Such a site confirms no change while none of its disks takes writes.

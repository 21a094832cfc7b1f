# A bitmap is trusted on disks that others write to

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Showed as:** A running domain's qcow2 has a raw data file, which is edited while the domain is off. The next snapshot lacks the edit. Likewise for what a second guest wrote to a `share-rw` disk. By reading, the same holds for `scsi-block`, whose writes pass QEMU's block layer by.

**Cause:** Each of the three ways to open a disk had its own rule for bitmaps, and that for running domains asked only for the format.

**Fix:** `Job.track` alone decides, from the image, its backing files and whether the disk is shared. A passed-through SCSI disk is named and makes the backup partial: reading it whole would not do, since neither the frozen view nor the host's cache sees its writes.

**Test:** `TestBackups`: `a raw data file under libvirt` and `a disk that two guests share`. `TestAPassedThroughSCSIDiskIsNotReadThroughQEMU` has a mock monitor.

**Cost:** Such disks are read whole each time. One more `qemu-img info` for each disk of a running domain.

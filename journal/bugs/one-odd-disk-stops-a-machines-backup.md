# One shared or transient disk stops the backup of a whole machine

**Found by:** A model that wrote none of the code.

**Kind:** broken promise

**Showed as:** With a `share-rw` disk that a second QEMU used, or a `<transient/>` disk, the backup saved nothing and exited 1.

**Cause:** QEMU can't freeze a view of what another machine writes to, and libvirt runs no job on a transient disk. All views begin in one step, which failed.

**Fix:** Such a disk is named, and the others are saved in a partial backup. Reading a shared disk without a view would give a disk of no one moment.

**Test:** `TestBackups`: `a disk that two guests share` and `a transient disk`.

**Cost:** None.

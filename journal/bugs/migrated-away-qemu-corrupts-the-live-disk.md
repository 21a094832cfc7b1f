# A backup of a QEMU whose guest has migrated away makes it write into the disk that the guest is using

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** loss

**Showed as:** No fault. A qcow2 disk is on a volume that two hosts share, where QEMU's locks don't reach the other host (SAN, shared LVM; here two loop devices). The guest is migrated. The old host's nightly `backup --qemu` runs before its QEMU, which stays after a migration, is quit. The backup exits 0. Afterwards the guest's own disk has other bytes in 2 blocks that it had written and flushed. `qemu-img check` finds nothing. Without that backup the disk is right.

**Cause:** `internal/host/qemu/machine.go` never asks `query-status`. It adds lasting bitmaps and an export to a QEMU in `postmigrate`. By the look of it, the export reactivates the image, and QEMU later stores the bitmaps in clusters that it believes are free. That a monitor answers is taken to mean that its QEMU owns the disks.

**Fix:** Each command that may make QEMU write to an image first passes `checkOwner`, which asks `query-migrate` and `query-status`.

**Test:** `TestBackups`: `a guest that migrates`.

**Cost:** A backup fails if a migration begins.

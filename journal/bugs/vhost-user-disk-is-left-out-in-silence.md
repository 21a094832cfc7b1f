# `backup --qemu` leaves out a vhost-user disk without a word

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** loss

**Showed as:** Plain use of a guest that has an ordinary disk and one from qemu-storage-daemon or SPDK, as `vhost-user-blk-pci`. Exit 0, no warning, and the snapshot has only the first disk.

**Cause:** `internal/host/qemu/drives.go` lists the disks with `query-block`, which knows only those that go through QEMU's block layer. What can be read is taken for all that there is.

**Fix:** The guest's devices are listed too. One that stores data without QEMU's block layer is named as not saved, and the backup is partial.

**Test:** `TestBackups`: `a disk that bypasses QEMU`, and `a stopped domain has other storage`.

**Cost:** Such a job exits 3 until `--qemu-disk` names the other disks.

# A backup of a QEMU whose guest has migrated away saves a state that the disk never had

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** wrong answer

**Showed as:** No fault. A guest with a thin qcow2 file is migrated, and writes. The nightly `backup --qemu` runs against the old QEMU, which stays until it is quit. Locks work. Exit 0. The snapshot has the guest's second flushed write, to an old cluster, and lacks the first, to a new one. It is now the dataset's latest. Further nights go the same way.

**Cause:** `internal/host/qemu/machine.go` never asks `query-status`. A QEMU in `postmigrate` reads the live file through its old tables, and its frozen view hears of no write.

**Fix:** `checkOwner` is asked before the view is made, while it is read, and after the last read.

**Test:** `TestBackups`: `a guest that migrates`.

**Cost:** None.

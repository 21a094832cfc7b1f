# After a disk is moved to other storage, it is saved under another name, and `latest` restores its state from before the move

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** wrong answer

**Showed as:** Plain use. The disk was given with `-blockdev`. It is mirrored to other storage, or gets an external snapshot, while the guest runs. The backup command stays the same. `/data.raw` becomes `/moved.raw` without a word. `image restore latest:/data.raw` exits 0 with the last backup before the move, and only its printed date tells. `report` says "nothing to look at".

**Cause:** `internal/host/qemu/drives.go` names such a disk by its top node, which changes, and not by the guest's device, which does not. A new path makes a new job.

**Fix:** A disk goes by the ID of its drive, device or export. For a device with no ID, QEMU keeps the first name until it ends. The first backup under a new name leaves a symlink at the old one.

**Test:** `TestBackups`: `a disk keeps its name`, and `a disk that went by its node`.

**Cost:** Disks that went by their nodes change their paths once.

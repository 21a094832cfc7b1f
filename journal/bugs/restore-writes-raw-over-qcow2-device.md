# `image restore` writes raw bytes over a device that holds qcow2, so the machine no longer starts

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** promise

**Showed as:** Plain use. A guest's qcow2 disk is on a device, such as an LVM volume. It is backed up, and restored to where it came from. Exit 0. QEMU then says "Image is not in qcow2 format", and the image's internal snapshots and bitmaps are gone. The guest's bytes are there, as raw. `--format qcow2` is refused for a device.

**Cause:** `internal/host/disk/target.go` looks for a qcow2 header only in regular files.

**Fix:** A device gets the same question as a file, and `--format qcow2` restores into it.

**Test:** `TestBackups`: `a qcow2 image on a device`.

**Cost:** None.

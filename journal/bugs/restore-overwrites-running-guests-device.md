# `image restore` overwrites the block device of a guest that libvirt is running

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** loss

**Showed as:** Plain use: `image restore --target /dev/vg0/web` while the domain runs, with libvirt's default `namespaces`. The device is not shared. It exits 0, and the 4 MiB that the guest had written and flushed are replaced under it. With `namespaces=[]`, as test/images sets it, the restore is refused.

**Cause:** `internal/host/disk/rawfile/rawfile.go` looks for QEMU's byte locks. Those belong to an inode, and libvirt gives each QEMU a /dev of its own, with other nodes for the same devices. QEMU does not open with O_EXCL. A lock on one name is taken for a lock on the storage.

**Fix:** `inuse.Check` compares device numbers with the open files of all processes, through partitions, loop devices and volumes.

**Test:** `TestBackups`: `no writer touches a disk in use`.

**Cost:** A look at the open files of all processes.

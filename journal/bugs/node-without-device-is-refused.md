# `--qemu-disk` refuses a node of a QEMU that has no device or export

**Found by:** A model that wrote none of the code, comparing it with release 0.4, which is not affected.

**Kind:** broken promise

**Showed as:** For a qemu-storage-daemon with no export, `backup --qemu` said to name a disk with `--qemu-disk`, and then refused every node.

**Cause:** `find` refused any node that no disk reads, so as not to save the stale source of a mirror.

**Fix:** If QEMU has no disks, the named node is saved. Beside disks, a node that none of them reads is still refused, since it can't be told from such a source.

**Test:** `TestBackups`: `a node with no device`.

**Cost:** None.

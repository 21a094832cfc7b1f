# `restore` replaced a disk in use

**Found by:** A model that wrote none of the code, listing the limits that were really bugs.

**Showed as:** The guest went on writing to a file with no name. It was another host's guest without QEMU's locks, the client of an NFS 3 export, or one that started between the check and the rename.

**Cause:** `restore` took "no user shows" for "idle" where the kernel can't know. It also looked only before the rename.

**Fix:** `restore.Detach` is the one way in which a restore takes a name from a file. What may be a disk keeps a second name until a check after the rename has passed, and otherwise gets its own name back. Without proof, a qcow2 image or a file of whole sectors from 1 MiB up needs `--replace`. A lease is no proof below a folder in `/proc/fs/nfs/exports`.

Two other ways lost. Exchanging names, as `dump` does, would leave the old disk under the temporary name after a kill, and the next restore would resume from it, with old data in the holes. Knowing a disk by its partition table or file system would spare archives and databases, but passes an encrypted or raw one.

The first fix refused a local database for root in a container, which lacks `CAP_LEASE`, and its dry run did not say so. A model that wrote none of the code found that. Root now asks for the lease as the file's owner (`TestRootWithoutTheRightToLeasesAsksAsTheOwner`), and a dry run makes the same check.

**Test:** `TestADiskKeepsItsNameIfAGuestComesJustBeforeTheRename` and `TestADiskOnAFileServerGoesOnlyWithReplace` in `internal/host/restore`. `TestALeaseDoesNotProveAnExportedDiskIdle` in `internal/host/disk/inuse` uses a table in the kernel's format, and no real NFS server.

**Cost:** A new option. A script that restores over large files of whole sectors on a file server must give it. Each replaced file costs a read of four bytes, and one of whole sectors a link, an unlink and a second check. A restore that is killed in that moment leaves the old disk under a temporary name. A file system without hard links keeps the old window.

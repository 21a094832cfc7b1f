# A domain that is brought back as the manual says lacks a disk that was added while it ran

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** wrong answer

**Showed as:** Plain use: `virsh attach-disk` with its default options, which change only the running domain. The snapshot has `/vdb.raw`, but its `/domain.xml` does not name it, and nothing warns. The restored guest starts without that disk, as it would after a shutdown. No bytes are lost. The reverse was seen too: with `--config`, the definition names a disk that the snapshot lacks.

**Cause:** `internal/host/qemu/domain.go` saves the inactive definition, while the disks are those of the live one. The two are never compared.

**Fix:** If the two definitions differ in their disks, the running domain's is saved.

**Test:** `TestBackups`: `a domain comes back with its disks`.

**Cost:** Changes that await the next start are then not in the snapshot.

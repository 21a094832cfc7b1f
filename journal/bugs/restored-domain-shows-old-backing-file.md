# A domain that is brought back as the manual says reads old bytes from its former backing file

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** wrong answer

**Showed as:** Plain use. The domain has had an external snapshot, its guest has since zeroed some blocks, and its active file is lost and restored. Each command exits 0, and the snapshot is right. But wherever the snapshot has zeros, the running guest reads the backing file's data: 512 of 512 such blocks.

**Cause:** `internal/host/qemu/domain.go` saves a definition whose `<backingStore>` names the chain, while the snapshot has the chain flattened. libvirt obeys that element over the file's header. `internal/host/disk/restore.go` leaves zeros unallocated in the new qcow2, so they fall through. The header is taken for the only source of the chain.

**Fix:** The saved definition has no chain for a saved disk. A restore also marks a qcow2 image's zeros, so that none falls through under an old definition.

**Test:** `TestBackups`: `a domain comes back with its disks`, and `the chain of the definition`.

**Cost:** A restored qcow2 file has all of its tables, which take 128 MiB for each TiB.

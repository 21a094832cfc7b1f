# After an external snapshot, `--qemu-disk` saves the disk's old state every night, and none of the guest's writes

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** loss

**Showed as:** Plain use. A disk that was given with `-blockdev` is named in the job by its node, which is the only name that Meshvault takes for it. Then it gets an external snapshot (`blockdev-snapshot-sync`), and the guest writes on. Three backups exit 0, and lack 1, 2 and 3 MiB, which is all that the guest has written since. `report` says "nothing to look at". The only sign is a warning that "the next backup will finish cleaning up".

**Cause:** `internal/host/qemu/drives.go` takes any node of that name, even one that has become a read-only backing file. A node is taken for the guest's disk, though only the device keeps its identity.

**Fix:** A node that `--qemu-disk` names stands for the one device or export that reads it. If none does, the backup fails and lists the disks.

**Test:** `TestBackups`: `a disk keeps its name`.

**Cost:** A node that nothing uses can no longer be saved.

# A guest that starts just before `restore` replaces its disk writes to a deleted file

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** loss

**Showed as:** A folder with a small config file and a disk is restored in place. A QEMU opens the disk after the config file is replaced, and a second before the disk is. The restore exits 0.

**Cause:** `inuse.Disks` goes by a survey of the host that is up to 5 s old, and asked a file for its locks only if the survey named its inode.

**Fix:** Each file of 64 KiB or more is asked for QEMU's locks just before it is replaced or deleted. One of 256 MiB or more also gets a new survey, which finds loop devices and a QEMU that takes no locks. The question is as narrow as the survey's, since SQLite and tdb lock bytes nearby.

**Later:** The survey could still be 5 s old for a smaller disk. It has given way to [a lease](../proof-of-idleness.md) on each file.

**Test:** `TestEachCallerMindsItsUsers`, and `TestBackups`: `a guest without locks`.

**Cost:** An open and two `fcntl` calls for each replaced file of 64 KiB, and a survey for each of 256 MiB.

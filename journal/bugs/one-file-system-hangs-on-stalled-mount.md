# `--one-file-system` waited for a stalled mount

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** A backup of two files did not end while the server of a mount below it was paused.

**Cause:** Each entry was looked at in full before it was known to be a mount point, and that asks the server.

**Fix:** The backup first asks what the kernel remembers, and stops there at a mount point. So does a pattern such as `share/`, which hung in the same way. A mount of which the kernel knows nothing yet,
or that belongs to another FUSE user, is left out together with its mount point.

**Test:** `TestServerOfAMountThatIsLeftOutIsNotAsked` in `internal/host/backup`.

**Cost:** With `--one-file-system`, two `statx` calls for each entry in place of one.

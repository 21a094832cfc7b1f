# A QEMU with `-snapshot`, or with `-daemonize` and relative paths, is read whole each night

**Found by:** A model that wrote none of the code.

**Kind:** regression

**Showed as:** Each backup of a disk with a backing file read all of it, and said why.

**Cause:** The check that QEMU reads the files that now have those names could not find them: `-daemonize` leaves the working folder, and `-snapshot` deletes its overlay.

**Fix:** Both are found among QEMU's open files. A folder counts only if it alone explains all relative names.

**Test:** `TestBackups`: `files that QEMU names oddly`.

**Cost:** None.

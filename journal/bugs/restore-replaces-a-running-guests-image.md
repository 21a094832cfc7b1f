# `restore` replaces the image of a running guest

**Found by:** The model that fixed the other writers, looking for the same mistake elsewhere.

**Kind:** loss

**Showed as:** A restore of files into a folder of images exits 0. The guest goes on with the old file, which has no name now, and all that it writes is gone when it stops.

**Cause:** Only `image restore` and `dump` asked whether a target was in use.

**Fix:** `restore` fails each file that QEMU or a loop device has open, and names the user. Other open files, such as logs, are replaced as before.

**Test:** `TestBackups`: `no writer touches a disk in use`.

**Cost:** While it replaces files, a restore lists the host's processes every five seconds.

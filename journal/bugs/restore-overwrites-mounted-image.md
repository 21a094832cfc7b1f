# `image restore` overwrites an image file that is mounted

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** loss

**Showed as:** Plain use: `mount -o loop web.img /mnt`, and a restore to web.img. It exits 0, and rewrites 265 blocks under the live ext4, with a file that was synced. The same restore to the loop device is refused.

**Cause:** `internal/host/disk/rawfile/rawfile.go` asks a plain file only for a byte lock, which the loop driver does not take.

**Fix:** `inuse.Check` finds the loop devices and mounts that lie on a target, and every writer passes it.

**Test:** `TestBackups`: `no writer touches a disk in use`.

**Cost:** A look at the open files of all processes.

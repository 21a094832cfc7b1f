# `--libvirt` exits 0 without some writable disks

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** loss

**Showed as:** A domain has a second writable disk, which the backup neither saves nor names. It is a floppy, or comes from `-readconfig`, or from a `-blockdev` in JSON whose backing node is read-only.

**Cause:** Floppies were left out on purpose, though `--qemu` saves them. `-readconfig` was not known, and `"read-only": true` counted at any depth.

**Fix:** A writable floppy is saved unless its drive is empty. JSON is parsed, and only its top node counts. `-fda` and `-fdb` make the backup partial, and so does a file for `-readconfig` that has a drive or a storage device, or can't be read.

**Test:** `TestWhichArgumentsGiveAGuestADisk`, and `TestBackups`: `a floppy`.

**Cost:** A read-only drive in such a file makes the backup partial too, until `--qemu-disk` names the others.

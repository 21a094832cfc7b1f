# `--libvirt` exits 0 without a disk that is a bare path on the command line

**Found by:** A model that wrote none of the code, testing recent fixes.

**Kind:** loss

**Showed as:** `<qemu:commandline>` has an image's path with no option, which QEMU takes as `-hda`. The backup neither saves nor names that disk.

**Cause:** Only pairs of an option and a value were looked at.

**Fix:** An argument that is no option makes the backup partial if it comes first, after a value, or after an option that takes none. The list of those is from QEMU 7.2 for x86, and any other option is taken to have a value.

**Test:** `TestABarePathGivesAGuestADisk`.

**Cost:** None.

# A block device in a list was saved without its bytes

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** Exit 0 and no warning, and `dump` of the device failed.

**Cause:** Only arguments were read as devices, so that a list from `find` would not read every disk.

**Fix:** A device in a list is read. The exception is one that the list names together with its folder, as `find` does, and the backup then says so.

**Test:** `test/e2e/testdata/host/listed-devices.sh`.

**Cost:** A list from `find ! -type d` that reaches /dev now reads the disks.

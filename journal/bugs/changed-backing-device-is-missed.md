# A change to a backing file that is a block device is missed, night after night

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** loss

**Showed as:** No fault. A qcow2 file lies on a template that is a device, such as an LVM volume, and 64 KiB of the template are rewritten. Changing a backing file is unwise, but the manual covers it. The next three backups exit 0, and each snapshot has the old 16 blocks. With the template in a plain file, all are right.

**Cause:** `internal/host/qemu/info.go` tells a backing file's state by its size and time, and a device has no such time. Having no evidence of a change is taken for evidence that there was none.

**Fix:** Only a plain raw or qcow2 file has a known state. Above any other backing file, no bitmap is used or started.

**Test:** `TestBackups`: `a template on a device`.

**Cost:** Such a disk is read whole each time.

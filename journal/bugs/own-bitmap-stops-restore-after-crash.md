# After a crash of QEMU, Meshvault's own bitmap makes `image restore` fail on the machine's qcow2 file

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** promise

**Showed as:** One ordinary fault, and the usual reason to restore: QEMU or its host crashes, on a disk that has been backed up. The restore fails with qemu-img's complaint that the bitmap `meshvault/...` is inconsistent. Without that bitmap, the same crash does no harm. The user must remove it by hand.

**Cause:** `internal/host/qemu/size.go` always runs `qemu-img resize`, even for the same size, and qcow2 refuses that while any bitmap is in use.

**Fix:** The restore resizes only if the size differs, and first removes Meshvault's bitmaps.

**Test:** `TestBackups`: `a restore after a crash`.

**Cost:** None.

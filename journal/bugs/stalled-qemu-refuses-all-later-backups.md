# If QEMU stalls for a minute as a backup is killed, every later backup of it fails

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** hang

**Showed as:** Two faults that go together. QEMU does not answer for 65 s, as when its storage hangs, and the stuck backup is killed. QEMU recovers, and each later backup fails because an NBD server is running. The advice to name its socket with `--qemu-nbd` can't be followed, since Meshvault has deleted it.

**Cause:** `internal/host/qemu/cleanup.go` removes the folder even if the clean-up has failed. Its socket is the only sign that the server is Meshvault's (`cleanup.go`). The evidence is dropped before the undoing is done.

**Fix:** The folder stays until the clean-up has succeeded, and the guard tries for a day. A node in QEMU marks the NBD server as Meshvault's, even if the folder is lost.

**Test:** `TestBackups`: `a monitor that does not answer`.

**Cost:** None.

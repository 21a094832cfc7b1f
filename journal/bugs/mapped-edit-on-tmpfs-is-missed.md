# A backup misses an edit that is made through a lasting mapping of a file on tmpfs, and exits 0.

**Found by:** Reading the code.

**Kind:** loss

**Showed as:** The second backup had the file as it was before the edit.

**Cause:** tmpfs writes no page back, so a page that is mapped and dirty never faults again, and the file's times stay.

**Tried:** Nothing yet. Reading every file on tmpfs each time would end it.

**How to avoid it:** Back tmpfs up with `--force`.

**Test:** `test/known/host/mapped-edit-on-tmpfs-is-missed.sh`

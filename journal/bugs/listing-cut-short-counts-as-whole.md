# A listing that ended in ENOENT counted as complete

**Found by:** A model that wrote none of the code, reading it.

**Showed as:** A file server that fails a listing with ENOENT gave a folder with only its first names, and exit 0.

**Cause:** That is also how the listing of a deleted folder ends, and it was taken for one.

**Fix:** If the folder is still there, it keeps what was listed and is reported as not read in full.

**Test:** `TestWhatAServerWithholdsIsReported` in `internal/host/backup`.

**Cost:** None.

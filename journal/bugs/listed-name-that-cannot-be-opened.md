# A listed name that could not be looked up was left out every night

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** The folder listed 401 files and the snapshot had 400, with exit 0.

**Cause:** Every ENOENT was taken for a file that had been deleted meanwhile.

**Fix:** When a folder is done, it is listed again for the names that were not found. One that is still there is named, the folder is marked as not read in full, and the exit code is 3.
A name must stay for eight listings, and not be that of a new file, so that a lock file that comes and goes raises no alarm. The folder's times can't decide it, since many file servers don't keep them.

**Test:** `TestWhatAServerWithholdsIsReported` in `internal/host/backup`.

**Cost:** One more listing of a folder from which something has vanished, and memory for those names.

# A file that ended before its size was saved short

**Found by:** The model that fixed the bugs around it, reading the code.

**Showed as:** A file server says that a file has 400 bytes and gives 4. The backup exited 0.

**Cause:** A short read counted as a file that had shrunk, but was reported only if the size or times had changed too.

**Fix:** A file that is unchanged, takes space and ends early is not saved, and is named. Files in /sys also end early, but take no space.

**Test:** `TestWhatAServerWithholdsIsReported` in `internal/host/backup`.

**Cost:** None.

# On FUSE, the second reading of a changed file comes from the kernel's cache

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** A file that changes while it is read is read again, or named.

**Showed as:** The backup saw the change and read the file again, but saved a torn copy without the mark.

**Cause:** The kernel still had the pages of the first reading.

**Fix:** Those pages are dropped first. Since that call only tries, the result is compared with a reading past the cache.

**Test:** `TestAnEditThatTheTimesHideIsSavedWholeOrNamed`.

**Cost:** Files on FUSE, overlayfs, tmpfs and FAT are read twice, unless the backup has `--trust-times`.

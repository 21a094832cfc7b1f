# On FUSE, a file that replaced one of its size and time was missed

**Found by:** A model that wrote none of the code.

**Showed as:** A file ahead of the walk is moved over a saved one with the same size and time of modification. The backup exits 0 without it.

**Cause:** There an inode may change by itself, so a new one counted only together with another size or time.

**Fix:** It also counts with another change time, or with a rename or deletion that was heard. The property test had failed on bindfs for another reason too: it can delete an open file there only with `-o hard_remove`.

**Test:** `TestOnFUSEAFileThatReplacesOneOfItsSizeAndTimeIsSaved`.

**Cost:** Eight bytes in the cache for each such file.

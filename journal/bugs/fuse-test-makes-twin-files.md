# A test on FUSE sometimes made two files that nothing tells apart

**Found by:** CI, under the race detector.

**Showed as:** The backup missed a swapped folder in 16 of 800 runs.

**Cause:** In just those runs, the test's two files also had the same change time. A folder's rename leaves that alone, and inodes on FUSE prove nothing. That is [a stated limit](../../docs/promises.md#what-no-site-can-know).

**Fix:** The test makes the files a tick apart. They still have the same size and modification time, and it demands what it did.

**Test:** `TestOnFUSEAFileThatReplacesOneOfItsSizeAndTimeIsSaved`.

# A restore that keeps a file's first name makes each other name a file of its own.

**Found by:** A model that wrote none of the code, testing restores. Its script was lost with a machine, so the test below showed the bug again.

**Kind:** wrong answer

**Promise:** A restore gives back hard links, and an interrupted one resumes.

**Showed as:** `a`, `b` and `c` are one file, and the target has `a`. With `--overwrite never` or `if-newer` there were three files, and no warning.

**Cause:** `placeLink` linked only to a first name that the restore had written or checked, and no later name took its place.

**Fix:** A kept name of another size or time no longer counts as the first. One that looks the same is hashed, and linked to if its content, owner and mode are the snapshot's. If they are not, each other name is a copy, and a warning says so.

**Cost:** The kept file is read once for each name that is missing.

**Test:** `TestAKeptNameDoesNotSplitAFilesOtherNames`, `TestAKeptNameThatOnlyLooksRightGetsNoFurtherName`.

# `diff` shows `+` or `-` below a source that was not found

**Found by:** A model that wrote none of the code, as a lead without a script.

**Kind:** wrong answer

**Promise:** `diff` shows `?` for what either backup could not read.

**Showed as:** With the sources `outer` and `outer/way/inner`, and `outer` missing, `outer/way/f` was shown as removed. A missing source with no other inside it was shown rightly.

**Cause:** The backup makes up `outer/way`, which `diff` took for a folder that had been read.

**Fix:** A made-up folder is unread if the one above it is.

**Test:** `test/e2e/testdata/host/diff-missing-source.sh`.

**Cost:** None.

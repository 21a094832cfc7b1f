# `import-restic` skipped the originals of rewritten snapshots

**Found by:** A model that wrote none of the code.

**Showed as:** After `restic rewrite`, one of each pair was said to have been copied before, and the exit code was 0. No recent fix caused it.

**Cause:** The script took two snapshots with one original for the same, as they are after a change of tags.

**Fix:** If the repository has snapshots of one original with different trees, each counts only by its own ID.

**Test:** `test/e2e/testdata/host/restic-rewritten.sh`.

**Cost:** None.

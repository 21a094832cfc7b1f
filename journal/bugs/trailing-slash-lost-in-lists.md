# A path with a wildcard lost its final slash

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** `apps/*/current/` saved only the symlink, with exit 0.

**Cause:** The pattern was cleaned before it was expanded.

**Fix:** It is expanded as written. A final slash stays, and matches only folders.

**Test:** `TestPathsAgreeWithBash` in `internal/host/filter`, and `test/e2e/testdata/host/patterns.sh`.

**Cost:** None.

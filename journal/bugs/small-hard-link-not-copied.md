# Where a hard link could not be made, a small file was not copied

**Found by** a model that wrote none of the code, testing access.

**Showed as** "another program changed it", and exit 1.

**Cause.** The temporary file was closed and opened again, which one of a single write does not allow.

**Fix.** It stays open.

**Test.** `test/e2e/testdata/host/restore-small-copy.sh`.

**Cost.** None.

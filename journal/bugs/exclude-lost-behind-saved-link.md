# An `--exclude` was ignored for a source behind a symlink in another source

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** the excluded file in the snapshot, with exit 0.

**Cause.** The source moved to its real path, and the patterns did not.

**Fix.** A pattern below the named folder applies below the real one too.

**Test.** `test/e2e/testdata/host/exclude-behind-link.sh`.

**Cost.** None.

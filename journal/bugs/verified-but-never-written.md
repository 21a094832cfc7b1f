# `restore --verify` said "verified" of files that never reached the disk

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** exit 0 on a thin volume with a full pool, where most files were wrong after mounting it again.

**Cause.** It read back from the page cache, and nothing was synced.

**Fix.** Before verifying, each file system is flushed, and its error is a failure. On Linux each file is dropped from the cache before it is read. macOS is only synced, and Windows is unchanged.

**Test.** `test/e2e/testdata/host/restore-late-failure.sh`.

**Cost.** `--verify` waits for the disk, and reads from it.

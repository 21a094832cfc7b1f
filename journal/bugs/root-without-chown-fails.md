# Root that may not set an owner got exit 1 for a complete restore

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** "1 path could not be restored" without CAP_CHOWN.

**Cause.** Only other users were forgiven a refusal.

**Fix.** An owner that is refused or has no number in the namespace is a warning, and so is metadata on a read-only file system.

**Test.** `test/e2e/testdata/host/restore-no-chown.sh`.

**Cost.** None.

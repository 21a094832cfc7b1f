# Restoring a file that the backup could not read exited 0

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** a warning, nothing restored, and "verified".

**Cause.** Only failures counted, and not omissions.

**Fix.** It exits 1 and is not verified if the path that was named was not read, or anything that `--include` chose. `dump` refuses a folder of which nothing was read. A larger folder of a partial snapshot still restores with warnings and exit 0.

**Test.** `test/e2e/testdata/host/restore-unread.sh`.

**Cost.** None.

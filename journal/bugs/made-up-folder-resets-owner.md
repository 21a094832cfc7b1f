# A made-up folder passed for a real one

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** a private folder set to root and 755 by a restore.

**Cause.** It took its time from the last snapshot, and a zero time is the mark of being made up.

**Fix.** The time is carried over only between two real folders or two made-up ones.

**Test.** `test/e2e/testdata/host/restore-made-up.sh`.

**Cost.** None. Older snapshots still lack the mark.

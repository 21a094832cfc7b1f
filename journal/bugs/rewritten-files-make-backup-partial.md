# Without birth times, rewritten state files made a backup partial

**Found by** a model that wrote none of the code.

**Showed as** exit 3, with "too many files have taken the names of others".

**Cause.** Each temporary file took the inode of a file that had given way, and passed for it. So one won in every sweep.

**Fix.** In the last sweep, such a number counts only if the file that gave way was heard to survive.

**Test.** `TestFilesThatAreRewrittenOnADiskWithoutBirthTimesRaiseNoAlarm`.

**Cost.** Such a backup still takes six sweeps.

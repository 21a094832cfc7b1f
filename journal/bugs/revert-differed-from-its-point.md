# A reverted bucket differed from its restore point in four small ways

**Found by** a model that wrote none of the code. Reverts were new.

**Showed as** an object named like a lock of restic that stayed deleted, an empty bucket that did not come back, null versions that were gone while versioning was suspended, and 304 for a reader who had the ruined bytes.

**Cause.** A revert went by a key's name alone, wrote only keys, decided as a client's write is decided, and kept the object's old date.

**Fix.** A lock is left out only beside a repository's `config`. A revert makes the bucket, and gives its writes IDs of their own. A condition on a date holds only for the object's own date, or for one after its write. The object keeps its old date, since a new one would stop a sync from sending a file that was edited in between.

**Test.** `TestARevertLeavesOutOnlyTheLocksOfARepository`, `TestARevertToAnEmptyPointBringsTheBucketBack` and `TestARevertKeepsTheNullVersionAndIsAChangeForDates`.

**Cost.** None.

# A snapshot that a lock had undeleted did not get its seven days

**Found by** a model that wrote none of the code, testing retention.

**Showed as** a policy that expired it as soon as the lock ended.

**Cause.** The reprieve after a hold was given by that command, and not by the catalog.

**Fix.** Any new life of a snapshot that was in the trash gives it.

**Test.** `TestWhateverTakesASnapshotFromTheTrashCountsAsAnUndelete`.

**Cost.** None.

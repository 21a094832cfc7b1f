# restic could not write its lock after a backup had met the quota

**Found by** a model that wrote none of the code. `restic restore` and `restic forget` then failed.

**Cause.** Parallel uploads that were refused after they were stored counted as saved, so no write of any size fitted.

**Fix.** Refused bytes count as unsaved, like a refused backup's. A write must also leave a little of the quota for smaller ones. A host beyond its share of a filling site was stuck in the same way, and may now write small objects.

**Test.** `TestWritesThatMeetTheQuotaLeaveRoomForSmallerOnes` and `TestAHostBeyondItsShareCanWriteLocksButLittleElse`.

**Cost.** Large writes can use only fifteen sixteenths of a quota. A host beyond its share can take a sixteenth of the site's remaining room.

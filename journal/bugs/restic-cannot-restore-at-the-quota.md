# restic could not write its lock after a backup had met the quota

**Found by** a model that wrote none of the code. `restic restore` and `restic forget` then failed.

**Cause.** Parallel uploads that were refused after they were stored counted as saved, so no write of any size fitted.

**Fix.** Refused bytes count as unsaved, like a refused backup's. A write must also leave a little of the quota for smaller ones.

**Test.** `TestWritesThatMeetTheQuotaLeaveRoomForSmallerOnes`.

**Cost.** Large writes can use only fifteen sixteenths of a quota.

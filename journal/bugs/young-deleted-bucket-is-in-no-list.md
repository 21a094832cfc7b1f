# A bucket that was deleted in its first hour was in no list

**Found by** a model that wrote none of the code, by reading it.

**Showed as** an empty `bucket list --deleted`, although the objects could still be got back.

**Cause.** The list went by restore points, and a bucket gets its first after an hour.

**Fix.** It also has the buckets whose trees keep removed objects.

**Test.** `TestABucketThatIsDeletedBeforeItsFirstRestorePointIsFound`.

**Cost.** None.

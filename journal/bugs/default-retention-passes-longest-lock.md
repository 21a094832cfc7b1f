# A bucket's default retention exceeded the longest lock

**Found by** a model that wrote none of the code, testing S3.

**Showed as** new objects locked for a year, after the longest lock had been lowered to a week.

**Cause.** The default was checked only when it was set.

**Fix.** Every new object's lock is cut as it is given, also at the end of an upload that began earlier.

**Test.** `TestADefaultRetentionIsCutToTheLongestLock`.

**Cost.** None.

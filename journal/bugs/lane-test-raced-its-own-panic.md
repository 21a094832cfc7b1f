# `TestAPanicFreesItsLaneAndFailsItsJobs` failed by chance

**Found by** CI.

**Showed as** one lane still open.

**Cause.** The test counted the lanes before the caller that had panicked had returned.

**Fix.** It waits for that caller first, and demands the same.

**Test.** The test itself, which failed 2 of 100,000 runs before and none after.

**Cost.** None.

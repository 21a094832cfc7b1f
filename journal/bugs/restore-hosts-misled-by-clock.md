# One snapshot dated ahead made `restore-hosts` leave out the other jobs

**Found by** a model that wrote none of the code, testing retention and reports.

**Showed as** exit 0 without `/home`.

**Cause.** The eight days counted back from the newest date, even one in the future.

**Fix.** They count from no later than the caller's time. Whatever came after a recent snapshot is recent too, which covers a date that is behind.

**Test.** `TestCurrentJobs`.

**Cost.** None.

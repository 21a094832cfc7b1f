# The console said "passed" after the latest test restore failed

**Found by** a model that wrote none of the code, testing retention and the console.

**Showed as** an earlier pass in the Test restore column.

**Cause.** The page never read the failure.

**Fix.** The column shows the failure first.

**Test.** `TestPagesShowBadNews`.

**Cost.** None.

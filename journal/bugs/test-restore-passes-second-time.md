# A failed `test-restore` passed when it was run again

**Found by** a model that wrote none of the code, testing retention and reports.

**Showed as** exit 0, and a report without `test_failed`.

**Cause.** The site had hidden the damaged snapshot, so the older one passed and wiped out the failure.

**Fix.** See [test-restore-passes-lost-newest](test-restore-passes-lost-newest.md).

**Test.** `TestATestRestoreFailsForAsLongAsTheNewestIsLost`.

**Cost.** None.

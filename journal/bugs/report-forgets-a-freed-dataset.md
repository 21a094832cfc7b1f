# The report forgot a stopped dataset once a limit had emptied it

A model that wrote none of the code found it.

- **How it showed.** A dataset was `late` for as long as it had snapshots. Once an age limit had ended them and they were freed, its host looked fine.
- **Cause.** The report's rows came from snapshots alone.
- **Fix.** From format 7 on, a site notes when a limit ends a snapshot on which no other has built. The report shows such a dataset as `late` while it is empty. A row for every freed dataset was rejected, since forgetting all its snapshots is how an operator gets rid of one.
- **Test.** `TestADatasetThatALimitHasEmptiedIsStillLate`, and `test/fixed/run admin/report-forgets-a-freed-dataset`.
- **Cost.** One row for each such dataset, for good. The row is the site's own, so one that is added or rebuilt after a checkpoint lacks it, as does a dataset that release 0.6 emptied.

# A busy site was sent its backlog many times, and read it at a tenth of its pace

**Found by** a model that wrote none of the code, in a study of [the return that took 350 s](../four-sites-apart.md). Beside a node that was behind, each record was sent 6.7 times.

**Cause.** An entry held at most one batch, and batches stayed small at a slow site. A batch deep in the window was given no more time than the first, so it was refused and sent again.
The site's leader also kept pulling records that were on their way.

**Fix.** A backlog is [read in a pipeline](../reading-a-backlog.md), and a redundant pull is not repeated at once.

**Test.** `TestABusySiteReadsALongBacklogOnceAndInFewEntries`, and `TestALinkDoesNotRepeatARedundantPullAtOnce`.

**Cost.** Commits wait for larger entries while a site is over 4,096 records behind. At an idle site their p99 rose from 13 to about 30 ms.

# Releasing any long history took time by the square of its length

**Found by** the script of `emptying-long-history-stops-the-site`, whose quick case had become as slow as its slow one.

**Showed as** 16 s of each node's time to release 1,600 snapshots of a job that still had one, where release 0.4 took 0.4 s.

**Cause.** The fix for `other-job-stands-in-for-lost-replacement` took away the short cut that any visible descendant will do. So each snapshot walked its whole chain of successors.

**Fix.** At first the walk stopped if the dataset's only head was a replacement, which left out siblings and datasets with several jobs. [One walk for all snapshots](emptying-long-history-stops-the-site.md) has replaced that.

**Test.** `TestTheWorkOnAHistoryGrowsNoFasterThanItsLength`.

**Cost.** None.

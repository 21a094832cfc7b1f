# After a failover from a stalled site, the first try was committed late and became `latest`

**Found by** a model that wrote none of the code, testing a record of clients' requests.

**Showed as** `dump latest` giving older bytes at every site. The stalled site had woken, heard of the second try, and then committed the first.

**Cause.** The same as for [an interrupted backup](interrupted-backup-becomes-latest.md).

**Fix.** The same check, with the same gap: the site must have heard the host hang up.

**Test.** `TestACallThatItsCallerHasGivenUpIsNotBegun`. The gap was closed by [the rule for late requests](../late-requests.md).

**Cost.** None of its own.

# One lost reset lets an interrupted backup become `latest`

**Found by** a model that wrote none of the code, trying to break [the fix before](commit-sent-into-a-cut-becomes-latest.md).

**Showed as** `dump latest` giving older bytes. The commit had waited at a paused node, and the host's line was down just as the backup was ended.

**Cause.** The kernel sends a reset once, where it repeats an orderly close. The node then takes the caller to be there for up to 10 s.

**Fix.** None at first. This takes two faults and the bug before took one, so that fix stays. A node would have to hear from the caller again after a pause, which was not tried.

**Later** [the rule for late requests](../late-requests.md) did that.

**Test.** `TestALateCommitBecomesLatestOnlyIfItsHostStillWaits`.

**Cost.** None.

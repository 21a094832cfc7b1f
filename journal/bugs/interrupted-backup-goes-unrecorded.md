# A brief backup that was interrupted went unrecorded

**Found by** CI, where `TestWhatAnInterruptedBackupStoredOutlastsAChangeOfLeader` failed 15 of 160 runs under `-race` on a busy machine.

**Showed as** an interruption that never came on record, or a gate that missed a chunk. An automatic collection had freed what the backup had stored, so resuming it would have sent that again.

**Cause.** The leader learnt of interruptions by comparing the pins every 250 ms. It missed a pin that began and ended between two looks, and one that ended as the leader changed.
The position past which a collection spares packs also came from the leader's memory, and was older than the state that the collection then marked.
The first fix left the gate's failure in 4 of 96 runs of a new test. A node that is starting counted as full, and a collection that began then spared nothing ([draining-node-lets-gc-ignore-pins](draining-node-lets-gc-ignore-pins.md)).

**Fix.** The entry of the log that ends a pin without a commit, or moves it on, leaves a trace in the site's state. The leader turns traces into dated interruptions in one entry.
A collection reads pins, traces and interruptions from the state that it marks. The commands have new kinds, so that members apply an earlier release's entries alike.

**Test.** `TestABackupTooBriefForTheLeaderToSeeIsSpared`, `TestAPinThatEndsWithoutACommitLeavesATrace`, and the test above, unchanged.
`TestAnInterruptionCountsForAWhileAndNoLonger` replaces the part of `TestSchedule` that checked the same times, since the schedule no longer holds them.

**Cost.** Up to four small entries a second in the log while restores or transfers end.

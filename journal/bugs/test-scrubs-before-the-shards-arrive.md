# A test asked for a scrub before the node had its shards

**Found by** CI, under the race detector.

**Showed as** `TestTheScrubReadsAHostsDataOutOfTurnWhenAsked` waiting in vain, in 94 of 136 runs.

**Cause.** The test was wrong. A commit waits for neither the last node's shards nor its copy of the log, and a scrub out of turn reads only what is there when it begins.

**Fix.** The test first waits for both. Its checks are as they were, and 161 of 161 runs pass.

**Test.** The same.

**Cost.** None.

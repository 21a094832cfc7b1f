# A site of three stopped for good when one node restarted while another was away

**Kind** hang

**Status** fixed for a node that is stopped with SIGTERM. After a crash the stop is [needed](../restarts.md#a-cold-start-without-some-voters).

**Found by** a model that wrote none of the code, checking a record of requests made under load and faults

**Promise** A site serves while a majority of its voters is up.

**Showed as** One node had been down for ten seconds. A second was stopped and started again on its own disk. Two of three voters were up, and the site had no leader.

**Cause** A restarted node has no vote until a leader gives it one, and a cold start needed every voter's log, since the restarted disk may be old.

**Fix** A stopping node tells one other voter where its log ends, and each node remembers that of its own runs (`internal/site/consensus/ending.go`). A cold start needs no further voter if the best log reaches the endings of a majority. My first design told every voter. Two of them could then each restart the site with that node, the second time from an old disk.

**Test** `TestAVoterThatLeavesRestartsWhileAnotherIsDown`, `TestAnEndingRestartsASiteOnlyOnce` and `TestWhoMayFoundAnEpoch` in `internal/site/consensus`, and `TestANodeIsRestartedWhileAnotherHasJustDied` in `test/e2e`.

**Cost** The site is down for ten seconds in that case, and then makes a cold start. Stopping a node takes one more call, of up to three seconds if the other has just hung.

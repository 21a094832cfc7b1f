# After a power cut, one dead node of five kept the whole site down

**Kind** hang

**Status** fixed for five and seven voters. For three the stop is [needed](../restarts.md#a-cold-start-without-some-voters).

**Found by** a model that wrote none of the code, checking a record of requests made under load and faults

**Promise** A site serves while a majority of its voters is up.

**Showed as** All five nodes were killed, and four were started again. No backup succeeded, and `status` asked for `node recover`.

**Cause** A cold start counted every silent voter as needed, although each commit is on a majority.

**Fix** It goes on, after ten seconds, if each commit must be on two of the disks that answer, so that one of those may be old. That alone would be unsafe: the silent voter may have begun to found an epoch, and its log would later look best. So a node now writes each pledge to disk. A cold start outranks those epochs, and applies the same rule to their voters. Runs that wait for such a voter in order to elect a leader end, so that the rule also covers two restarts while a third node is down.

**Test** `TestFourVotersOfFiveRestartASiteWithItsLastCommit`, `TestTwoVotersOfFiveRestartWhileAThirdIsDown`, `TestAnEpochOutranksThoseThatASilentVoterMayHaveFounded` and `TestRestartsWithoutSomeVotersLoseNoConfirmedWrite` in `internal/site/consensus`, and `TestFourNodesOfFiveComeBackFromAPowerCut` in `test/e2e`.

**Cost** One more sync at each node in a cold start. Two old disks of five, with a third node away for over ten seconds, can now lose commits where the site used to wait. A node that dies in the moment after it founds an epoch, and is left out of the next, returns as an empty one with its data set aside.

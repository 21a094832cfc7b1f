# A backup that began just after two nodes had failed was confirmed with no spare

**Found by** a model that wrote none of the code, testing the core.

**Showed as** a snapshot that did not restore after one more node was killed. Two nodes of nine had fallen silent 0.2 s before its backup began.

**Cause.** The gate judged the packs by the roster, which still had both nodes up. The review before the commit called every node, but took no answer for a good one, and nothing judged the proof again.

**Fix.** A review says which nodes answered. Before each commit, and each listing of another site's snapshot, the gate judges the proof's packs with only those nodes up.
It waits for a slow node only if it needs that one. If a pack then lacks a spare, the check is made again, which gives it one.

**Test.** `TestNodesThatFailTheReviewAreNoSpare`, and `TestACommitWaitsForSlowNodesThatItNeeds` against refusing too much.

**Cost.** The backup above takes 3.6 s. A commit whose packs are down to one spare waits for each node that holds them, for up to two minutes if that node's disk hangs.

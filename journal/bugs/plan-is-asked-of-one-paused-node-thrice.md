# A site asked the same paused node for a file list up to three times in a row

**Found by** A model that wrote none of the code, testing with the project's own suite, on a busy machine.

**Showed as** `TestASecondTryIsNotLeftWaitingOnAPausedNode` gave up after 30 s, twice in a day. With 60 copies on three cores and a longer limit it always ended, after up to 73 s. A log of the calls showed three tries at the paused node.

**Cause** Each try is made by the next node of the site, which counts the turn from its own rank and from the nodes that it has passed over. Those could cancel out.

**Fix** A try that fails reports the address, and the next one avoids it.

**Test** `TestATryAvoidsTheNodeThatFailedAnotherNodesTry`. The test that showed it is unchanged.

**Cost** None.

# A node that had missed a revocation let the administrator change the site

**Found by** a model that wrote none of the code, testing access.

**Showed as** revocations, quotas and policies made by a revoked administrator through a node that had been paused.

**Cause.** The caller was checked against the node's own state, and the change then went to the leader.

**Fix.** Before a privileged call the node catches up, and checks the caller again. For reads, see `revoked-reader-at-lagging-node`.

**Test.** `TestANodeThatMissedARevocationLetsNoChangeThrough`.

**Cost.** A round trip to the leader for each such call.

# A node that had missed a revocation let the operator or host go on reading

**Found by** the model that fixed `revoked-admin-acts-at-lagging-node`.

**Showed as** chunks and listings served, after the revocation was confirmed, by a node that had been paused.

**Cause.** Only administrators' changes were checked against the site's latest state.

**Fix.** Before every call of a host or an operator, but for pings and uploads, the node catches up and checks the caller again. `status` and `/metrics` check after trying to, since they must also answer without a majority.

**Test.** `TestANodeThatMissedARevocationLetsNoReadThrough`.

**Cost.** A round trip to the leader for each such call, which concurrent calls share. A restore that is under way waits out an election, and stops while its site has no majority.

# A leader stands still for seconds when a node returns

**Found by** a model that printed the time of each try in `test/grey-failures/s3`.

**Showed as** PUTs of 4 to 7 s just after a node's pause or cut had ended, and at times as an election.

**Cause.** The node answered a heartbeat for every read that it had missed. For each answer Raft read and sent the same megabyte of the log again.

**Fix.** The leader drops the answers that would only repeat an append. [The journal](../failed-nodes-and-clients.md#the-seconds-after-a-node-returns) has the options and the figures.

**Test.** `TestALeaderDoesNotReadItsLogForEveryHeartbeatThatAReturningNodeAnswers`.

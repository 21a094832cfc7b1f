# PUTs under way at a node that was cut off waited up to a minute for their 503

**Found by** a model that wrote none of the code, recording clients under faults.

**Showed as** waits of 30, 40 or 60 s for up to 23 of 24 clients, while the other two nodes served.

**Cause.** Each request to the leader had 30 s to outlast an election, and a bucket's requests took turns. Only a request that had just arrived looked whether its node was out of touch.

**Fix.** A node that can't serve while others may [ends its waiting writes](../failed-nodes-and-clients.md#a-node-says-that-it-cant-serve).

**Test.** `TestOnlyTheWritesOfANodeThatIsCutOffAreRefusedAndSoon`, and `test/fixed/run buckets/put-waits`.

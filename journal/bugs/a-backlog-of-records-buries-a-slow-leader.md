# A backlog of records buried a slow leader

**Found by** a model that wrote none of the code, in a return on many machines. Commits at the returned site took up to 23 s.

**Cause.** Parts of bulk work grow with the log's latency, which a slow leader raises, and the wait for a slow node is at most 100 ms. A recent change had let parts [span batches](../reading-a-backlog.md#a-stall), and so grow that far.

**Fix.** The parts of a long backlog start again from their least size whenever a node is behind.

**Test.** `TestLongBulkWorkDoesNotBuryASlowLeaderBehindASlowLog`.

**Cost.** A site that is always behind takes about half as long again for a backlog.

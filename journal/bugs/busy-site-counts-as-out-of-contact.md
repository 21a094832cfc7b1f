# A site that was slow to apply its log counted as out of contact

**Found by** A model that wrote none of the code, in [a recording of the drill](../core-recording.md).

**Showed as** Sites lost contact 12 times with no fault in force, while they released 10,000 snapshots.

**Cause** A site answered a batch of records only once it had stored them, and the sender waits 2.5 s. Behind a long entry, such as a release, each repeat of the batch timed out too. A test reproduces that. The drill's own logs were not read, so there may have been other causes too.

**Fix** A node that has a leader answers just before the sender would give up, and says that it has not taken the batch yet.

**Test** `TestASiteThatIsSlowToStoreRecordsStaysInContact`, which lost contact after 5 s.

**Cost** None. The batch is sent again about as often as before.

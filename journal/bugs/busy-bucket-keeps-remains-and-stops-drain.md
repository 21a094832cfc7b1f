# A bucket that was in use kept the remains of lost packs, so a drain never ended

**Found by** the drill, seeds 430852 and 430854.

**Showed as** a drained node that kept one or two packs. In both records the site had given up packs minutes before, and ended several collections during the drain.
The records do not name the node's last packs, so the cause below is inferred from them and shown by the test.

**Cause.** A drain [waits for remains](drained-node-takes-the-remains-away.md). Collection kept those while the site had any unsealed write or unfinished upload, since no audit covers these. A busy site always has one.

**Fix.** Collection looks whether they lack a chunk, and keeps the remains only then.

**What was rejected.** Moving the remains off the node. On four nodes a pack names them all, and a node that had taken a second shard could not claim its own when its disk returned.

**Test.** `TestRemainsStayOnlyForWhatIsUnsealedAndLacksAChunk`.

**Cost.** While there are remains, each collection looks up the unsealed chunks once more.

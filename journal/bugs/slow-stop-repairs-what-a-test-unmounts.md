# A test waited for advice to accept a loss, at a site that had lost nothing

**Found by** `TestShardsThatWereNotMountedOnThreeNodesAreNotLost/missing`, once, on a busy machine.

**Showed as** a `status` that named three missing disks, and never advised `disk accept-loss`.

**Cause.** The test was wrong. It stopped six nodes one after the other, and then took away the shards of the first three. Once two had been down for three seconds, the other four rightly coded the packs again among themselves.
Nothing was then beyond parity. With a pause of four seconds after each stop, both of its cases failed in this way, and `status` counted no unreadable pack.

**Fix.** The tests' `stop` pauses all nodes, and then ends them together. The test's checks and waits are as they were.

**Test.** The same.

**Cost.** None.

# A lock was confirmed although no disk had it

**Found by** a model that wrote none of the code.

**How it showed.** Another program had filled every disk. `lock` exited 0 at a healthy site, and the lock was gone once the site came back from its disks. With read-only disks, so was a backup.

**Cause.** A round counted as settled whatever it reached, even no copy, and however many nodes could not empty their flash. `Settle` had no way to say that it had given up.

**Fix.** A round is refused if it reaches no copy, or if more nodes than parity covers keep shards on flash. `Settle` tries for ten seconds and then fails, and the site is not healthy. It waits for as long as a first base takes to write. A node deletes no shard on a refusal, unless its disks are full and only the copy is lacking: otherwise a full site could never make room for the copy.

**Test.** `TestACopyLeavesADiskThatRefusesIt` and `TestNothingIsSettledWhileThreeNodesKeepShardsOnFlash` in `internal/site/statecopy`.

**Cost.** A site whose disks take no writes confirms nothing, though a change still takes effect. After all nodes restart, commits wait for the first copy's base.

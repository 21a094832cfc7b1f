# The look for rot under a small backup read only one copy

**Found by** A model that wrote none of the code, testing storage.

**Showed as** Backups of 8 MB were confirmed on top of two rotten copies, and did not survive the loss of the third node.

**Cause** The commit made an ordinary read. That takes one copy, or only the data shards, and may come from memory or flash. It shows that the data can be read now,
and not that a node can be lost.

**Fix** `store.Inspect` has every holder check the pages concerned against their sums, on its own disk, parity and the bases of patches included. The commit goes on
only once each pack has shown one good shard more than it needs. Otherwise it is tried again, and the gate then repairs the pack or asks the host for the data. One
slow node is not waited for if the others are enough.

**Test** `TestAnInspectionFindsRotInParityAndUnderPatches`, `TestAnInspectionFindsRotInItsPagesAndNoOthers` and `TestABackupIsNotConfirmedOnSilentRotInTwoCopies`.

**Cost** One or two reads on each node for each old pack that the snapshot uses. No bytes cross the network for it.

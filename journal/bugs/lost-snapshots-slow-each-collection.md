# Thousands of lost snapshots made each `gc` take a minute, and held up commits

**Found by** the drill, seed 430852, which destroyed all three sites within 85 s and so left 4,196 lost snapshots.

**Showed as** marks of up to 41 s, second marks of up to 28 s, and drops of 10 to 20 s, in a store of under a gigabyte.

**Cause.** A mark took such trees as differences, one at a time, and each proof that a node is absent waits for a turn of the site's log. And each entry of a drop looked up every lost snapshot, with the members anew for each. That made the entry slow, so bulk work shrank it to 16 packs, which made more entries. It was a sixth of the nodes' processor time, all on the thread that applies commits.

**Fix.** A walk reads the top nodes of 64 differences at once. A drop takes at least one pack for every four lost snapshots, up to 1,024, and its lookups share the members.

**Test.** `TestTreesThatAreAbsentAreProvenSoManyAtATime`, `TestADropBesideManyLostSnapshotsTakesFewEntries`.

**Cost.** Each entry of a drop still looks at all lost snapshots.

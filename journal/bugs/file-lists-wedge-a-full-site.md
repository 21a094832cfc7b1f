# At a full site, collection fills the last room and the reserve with other sites' file lists, and then frees nothing whatever is forgotten.

**Found by:** A model that wrote none of the code, testing collection at a site that lacks snapshots and room.

**Promise:** Sites collect garbage by themselves, and a forgotten snapshot's space returns. A full site gets out of that state by `forget` and `gc` (docs/runbook.md), and `gc` names the remedy when a file list is missing (docs/retention.md).

**Showed as:** A site of 200 MB held one snapshot of 130 MB, and lacked six with 15 MB of file list each. The large one was forgotten, with no trash period. The first `gc` took the free room from 46 MB to 0 and freed nothing, as did every later one. The site then listed no snapshot, held 190 MiB, and refused its own host. `gc` and `status` said "restore contact with [s0], or retire a site that is gone for good", although s0 was in contact. If the six are files of the same size, all arrive. A run under load, with file lists of about 1.5 MB, ended in the same state: the reserve was used up, and the lists of each later backup blocked collection in their turn.

**Cause:** `fetchManifests` in `internal/snapshots/collect/mark.go` must store the manifest of every pending snapshot before anything is freed. Those errands write with `WriteReserved`, with no bound and no look at whether they fit. Once the reserve is gone, any one missing manifest blocks the collection, which is the only thing that could make room for it. The report does not tell a manifest that found no room from one whose holder is out of reach.

**Fix:** Collection has no room of its own any more. A site that has room stores the lists as it does any copy, outside the kept room. One that has none stores nothing: its walk reads the nodes that it lacks from a site that has them, by name and within the links' caps, and marks what they refer to. Only the copying of live data still uses the reserve.

Going on without a list whose snapshot another site has would have been simpler, but it deletes chunks that a committed snapshot refers to. A bound on the reserve would only have moved the point at which the site is stuck.

**Test:** `TestAFullSiteCollectsAlthoughTheManifestsThatItLacksDoNotFit` in `internal/snapshots/collect`, and `TestAFullSiteReadsAFileListAndStoresNone` in `internal/mesh/replicate`.

**Cost:** Each collection at a full site reads the missing lists again, without deltas, 64 nodes to a round trip in each lane. If the link breaks meanwhile, the next one begins anew.

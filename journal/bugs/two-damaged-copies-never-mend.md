# Two sites with different damage in one snapshot never mended each other

**Found by** A model that wrote none of the code, testing the mesh.

**Showed as** Every chunk was whole at one of the sites, yet neither listed the snapshot again, and `site lost` offered it to be forgotten.

**Cause** A site asked only those that list a snapshot.

**Fix** The leader of a site that keeps a snapshot's remains asks each other such site for what it lacks, by name, and takes whatever that has. It repeats that while
it gains manifest nodes, and otherwise after a pause that doubles up to an hour. Counting those sites as holders would have been shorter, but plans and segments come
whole or not at all. So three sites that each lack two chunks of three would still have been stuck.

**Test** `TestSitesWithDifferentDamageMendEachOther`. Its first form, with two sites, passed without the fix: one asked the other before it heard that the snapshot
was hidden there too.

**Cost** One round trip for each 64 chunks, outside the schedule of transfers. Each new try walks the snapshot's manifest.

# A snapshot that one site had lost kept another's rebuild from ending

**Found by:** A model that wrote none of the code, checking the record of clients' requests.

**Showed as:** A rebuilt site had everything that existed, and stayed unhealthy with one snapshot to go.

**Cause:** A rebuild waits for a snapshot that another site calls damaged, since that site's disks may only be away. The record did not say whether they were.

**Fix:** A site that hides a snapshot while all its nodes are up, and have all their disks and have checked them, says so in the record. No rebuild waits for that snapshot, unless a second site has remains with which to mend it.
My first version used the plain record of a site that never had the snapshot, which would have kept two damaged copies from mending each other.
The site first said this only at the moment of hiding, so a node that was away just then stalled the rebuild for good. Now the leader looks again once nothing is away, no shard is being readmitted and no lost pack is returning, and says it in a later record.

**Test:** `TestNoRebuildWaitsForWhatItsHolderHasLostWithAllDisksPresent` and `TestARebuildStopsWaitingOnceTheHoldersNodeIsBackWithoutTheSnapshot`.

**Cost:** Records have a new key. While a node or disk is away, a rebuild still waits, since that may hold the rest. `status` says so.

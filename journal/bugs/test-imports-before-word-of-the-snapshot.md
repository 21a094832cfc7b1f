# A test imported a disk at a site that had yet to hear of its snapshot

**Found by** running the end-to-end tests with every catalog record delayed by two seconds.

**Showed as** `TestShippedDisksCountAgainstNoHost` waiting in vain for the snapshot, in three runs of four.

**Cause** The test did not wait for the record. If that comes after the import, the snapshot is not listed within two minutes behind a cap of 64 kbit/s. It probably waits for the capped link, but that was not traced.

**Fix** The test waits until the snapshot is pending, as its neighbours do. The delay in the product stays.

**Test** That one.

**Cost** None.

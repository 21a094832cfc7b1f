# One pack that was away stopped the index

**Found by** a model that wrote none of the code, testing storage.

**Showed as** restores and backups that failed after 35 s although their disks were all there, after a power cut that left other disks unmounted.

**Cause.** After a crash the index reads the last packs' trailers again, in order, and did not go past one that it could not read. Every exact lookup waited for it.

**Fix.** The index passes over a pack that is beyond parity, notes it in its state, and keeps trying it. Meanwhile it answers for the other packs.
It refuses a reader that needs proof of a chunk's absence, and the scans of a collection.

**Test.** `TestTheIndexGoesOnPastAPackThatIsAway`.

**Cost.** A new, optional field in the index's state. The index still waits for a pack whose nodes are down, and once it has passed over 8,192 packs, which is twice what a crash leaves it to read.

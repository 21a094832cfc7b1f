# An earlier write beat a later delete, and no clash was reported

**Found by** a model that wrote none of the code, testing buckets.

**Showed as** deleted keys that came back after a cut with older bytes, while `bucket list` showed no clash.

**Cause.** The test for a clash looked only at the objects that a side showed, and not at those that it had deleted.

**Fix.** It is also a clash if a side gets an object under a key at which it has removed a version or added a delete marker, unknown to the other. The object stays: only the sites' clocks could say that the delete was later, and they may be wrong.

**Test.** The seeded histories of `internal/buckets/seals`, whose oracle works out every clash from the writes, and `TestAMergeThatCatchesUpEndsAsOneThatBeganLater`.

**Cost.** A merge looks up each new key in the hidden folder. A removal that has left that folder is not seen, but it leaves only once every site has its restore point, or that has been freed.

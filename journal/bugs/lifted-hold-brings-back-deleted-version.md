# Lifting a legal hold brought back a version that another site had deleted

**Found by** a model that wrote none of the code, testing recorded histories.

**Showed as** a deleted version that was the key's current object again after a merge, with no lock.

**Cause.** Every change of a lock gave the version a new life with its whole lock, and a life that the deleting site has not seen survives. For the same reason, extending a retention turned a hold back on that another site had lifted.

**Fix.** Only a new hold or retention begins a life, which has just that part and ends when it is lifted. Dropping versions without a lock in the merge would be simpler, but the result would depend on the order of merges: a version that a lock had brought back would vanish when its lock was lifted later.

**Test.** The seeded histories of `internal/buckets/seals`, in "lifting locks", and `TestLocksThatWereChangedApart`.

**Cost.** About 20 bytes for each version whose lock has changed. It needs format 5 at every site.

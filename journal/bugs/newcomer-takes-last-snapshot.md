# After all sites were rolled back, a new site's records left a dataset with no snapshot

**Found by:** The simulation, with seed 40060 of `membership` at 21c5551.

**Showed as:** A policy that keeps two left no snapshot of a host at any site, and collection waited for ever.

**Cause:** Both members were rolled back to before the newer snapshots, seconds after a third site was added. That one had their expiries and releases, and none of the data. It handed those back. A site that has released a snapshot may not undelete it, and neither may one that joined after a release, so nobody [rescued](rollback-leaves-only-trash.md) the old snapshots.
The catalog's model showed two worse forms. If every site had released the snapshot, the members freed their whole copies. If a checkpoint had dropped it, it went through their trash as if it had been forgotten.

**Fix:** The new command `catalog.rescue` gives a stranded snapshot a new life at a site that has the whole of it, released or not. That is as good as a commit, since a site that has freed it fetches it again. Until then, `reap` does not free it.
A snapshot that a checkpoint has dropped comes back if all later ones of its job are lost, and one of those had reached every site that had it. That may undo a `forget`, since a checkpoint does not say who expired it.

With the fix applied to 21c5551, seed 40060 ends with one snapshot, and collection ends. Only the newest comes back, so the checker still [excuses](../excuses.md) that the policy has fewer than it keeps.

At first this [did not cover](checkpoint-frees-last-snapshot.md) a trash period of zero, or a site that had also heard of its own release.

**Test:** `TestANewcomersRecordsTakeNoLastSnapshotFromSitesThatWereRolledBack` and `TestARollbackThatLosesAnUnsentBackupUndoesNoForget`.

**Cost:** The search for stranded snapshots reads every pending one, within the same hundredth of the leader's time.

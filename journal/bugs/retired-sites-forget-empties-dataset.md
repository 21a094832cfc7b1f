# A policy, and a `forget` at a cut-off site that is retired before it returns, together empty a dataset, and all of its snapshots are freed.

**Found by:** A model that wrote none of the code, testing policies and `forget` while sites are cut off.

**Kind:** loss

**Promise:** "If a policy expires a snapshot while its successor is forgotten at a site that is cut off, the snapshot comes back when the sites meet", and a policy never empties a dataset (docs/retention.md).

**Showed as:** During a cut, an operator at s1 forgot the newest of three snapshots, and s1 listed the other two. At s0 a policy expired those two for the newest, and s1 was retired. The link returned within the trash period.
Then neither site listed any snapshot, and s0 freed all three. Without the retirement, or with `site add` just after the return, the two older ones come back.

**Cause:** The fix of [policy-and-forget-empty-dataset](policy-and-forget-empty-dataset.md) leaves the rescue to a site that had the `forget` before the expiry. At a retired one, `Catalog.rescuer` in `internal/snapshots/catalog/trash.go` is unfit,
since `mayPromise` refuses. The members obey the retired site's `forget` all the same, and had the expiry first, so `Orphaned` takes the `forget` for one that knew of it.

**Fix:** [The rule for policies that were changed apart](policy-changed-apart-expires-during-cut.md). The `forget` says what it knew, so the members doubt the expiry too, and undelete what has no successor left.
A retired site also does that for what it has whole, since the members may have freed their copies. The same rule mends the mirror image, where the retired site ran the policy and a member took the `forget`.
If a checkpoint has dropped the expiry by then, nothing says who made it. The retired site then brings back the parent of what it forgot, if the checkpoint had not heard of the `forget` and nothing else builds on that parent.
A first try went by the members' acknowledgements, but they do not send one for each record.

**Test:** `TestAForgetAndAPolicyEmptyNoDatasetThoughASiteWasRetired` and `TestARetiredSiteDoubtsAnExpiryThatACheckpointHasDropped`.

**Cost:** In that last case the parent comes back even if an operator at a member had forgotten it.

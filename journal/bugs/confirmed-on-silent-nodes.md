# A backup that begins just after two nodes have failed is confirmed with no spare, and does not survive one more node

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing the core

**Promise** A confirmed backup survives the crash of any one storage node at its site. `backup` exits 0 only when the site could lose one more node, also while a node is down.

**Showed as** In a healthy site of nine, two nodes fall silent, as when their rack loses power. A backup of an unchanged tree of 100 MB begins afterwards, and exits 0. One more node is killed, and the snapshot does not restore.
The same happens if the two are killed. If the backup begins 2 s later, it takes 1.7 s, and survives the third node. The exposure ends when repair has given the packs a spare.

**Cause** The gate judges the base by the roster, which still has both nodes up (`SoundFor` in `internal/snapshots/gate/gate.go`). `Store.Review` then calls every node, but `reviewAt` in `internal/site/store/review.go` takes `Unavailable` for success, since the shards "are about to stop counting".
Nothing judges the proof again: the log refuses it only after a condemnation or damage (`stands` in `gate/proof.go`). So the commit goes through even if the review has waited until the site found both nodes down. By the code, a snapshot from another site is listed in the same way, and one silent node is enough while another has long been down, since the review lets any one node go unheard.

**Right result** A node that fails the review counts as down for that commit, and the proof is made again if the packs then lack a spare.

**How to avoid it** After a node or rack has failed, wait until `status` shows no pack without a spare before you rely on a backup, or use `--wait-for 2`.

**Test** `test/known/storage/confirmed-on-silent-nodes.py`

# `status` did not name the shards that a node had set aside and could not link

**Found by** the model that fixed [the loss of those shards](recovery-sets-aside-shards-that-it-needs.md).

**Showed as** unreadable packs after a recovery, on nodes whose `shards/` was a symbolic link to another file system. The only command in `status` was `disk accept-loss`, although `disk add` brings everything back.

**Cause.** Only the node's log said that the hard links had failed.

**Fix.** The node reports such folders. While packs are unreadable or damaged, `status` gives the `disk add` for each, and does not offer to accept a loss. Adding them unasked was not built, since the node would then delete the abandoned history's shards.

**Test.** `TestShardsThatWereSetAsideAreNamedBeforeAnyLossIsAccepted` and `TestShardsThatWereSetAsideAreLinkedUntilThatSucceedsAndThenNoMore`. On four real nodes, the three commands that `status` gave brought the backup back.

**Cost.** None.

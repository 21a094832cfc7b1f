# Doing what `disk add` says makes a node drop its first disk, so adding a disk can shrink a site until it refuses backups

**Kind** broken promise

**Status** open

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** `disk add` gives a node another disk, and adding a disk is a remedy for a full site.

**Showed as** Nodes that keep their shards in the data folder, as the packaged unit's do, each get a small second disk. The command says "Add it to the node's --disk flags too", and the runbook says the same. After the restart each node has emptied and forgotten its first disk, with no warning. Free space falls from 198 GB to 331 MB, and a backup of 250 MB is refused.

**Cause** `openDisks` (`internal/site/shard/registry.go`) drains `shards/` in the data folder whenever some `--disk` is given and that folder is not. The rule is meant for an upgrade onto disks, and does not look at whether the disk came by `disk add` or has room.

**Right result** A disk that was added stays an addition, or the command says to name the data folder's `shards/` as a `--disk` too.

**How to avoid it** Pass the data folder's `shards/` as a `--disk` beside the new one.

**Test** `test/known/storage/added-disk-displaces-the-first.py`

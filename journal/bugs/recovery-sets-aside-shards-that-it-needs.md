# After a recovery, nodes without `--disk` set aside shards that older backups need

**Found by:** The model that fixed [the same fault on nodes with disks](repair-before-a-recovery-loses-older-backups.md).

**Kind:** lost data, if the operator accepts the loss as `status` suggests and deletes `set-aside-*`

**Showed as:** A site of four was recovered from a node that had missed a repair. The other three came back, and every pack stayed unreadable.

**Cause:** A node whose history the site has abandoned moved `shards/` into `set-aside-*`, where nothing read it. The same went for the shards in `flash/` that had yet to reach a disk.

**Fix:** Once the node knows the site's lineage, it makes hard links to that lineage's volumes in the folder, and to any files of the first release (`shard/aside.go`). From there it goes on as a node with disks does. The abandoned history stays whole, since the node deletes only its own links, and punches no hole in a file that has another. A mark in the folder has the linking repeated after a crash or a failure.

**Test:** `TestANodeThatStartsAfreshHasTheShardsThatItSetAside`, `TestShardsThatWereSetAsideAreLinkedUntilThatSucceedsAndThenNoMore` and `TestAHistoryThatWasSetAsideKeepsTheShardsThatTheNodeDrops`.

**Cost:** The node reads through those volumes before it takes new shards. Deleting the folder changes their inodes' times, so the node checks them again once, for at most a minute. No holes are punched in a volume that an operator has hard-linked either.

**Left:** Links can't be made on a file system without them, or if `shards/` was a symbolic link to another one. The node logs that, and `disk add` of `set-aside-*/shards` still brings the packs back. Folders that an earlier release set aside need that too. With such a symbolic link on real processes, `disk add` brought everything back. `status` [now gives that command](status-hid-shards-that-were-set-aside.md).

**Rejected:** Leaving `shards/` in place, which would delete the only copy of the abandoned history's backups. A read-only kind of disk, which would need a second map and a second way to read.

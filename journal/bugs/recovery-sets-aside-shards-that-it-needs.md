# After a recovery, nodes without `--disk` set aside shards that older backups need

**Found by:** The model that fixed [the same fault on nodes with disks](repair-before-a-recovery-loses-older-backups.md).

**Kind:** lost data, if the operator accepts the loss as `status` suggests and deletes `set-aside-*`

**Showed as:** A site of four was recovered from a node that had missed a repair. The other three came back, and every pack stayed unreadable.

**Cause:** A node whose history the site has abandoned moves `shards/` into `set-aside-*`, where nothing reads it.

**How to avoid it:** `disk add` each node's `set-aside-*/shards`, and `disk remove` it once the site is healthy.

**Fix:** None yet. Leaving `shards/` in place would delete the only copy of the backups that the abandoned history had. The node would have to read that folder without changing it.

**Test:** `test/known/storage/recovery-sets-aside-shards-that-it-needs.py`

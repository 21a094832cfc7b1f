# A site of three refuses backups after a node restarts whose disk other files have nearly filled

**Found by:** The model that fixed [the same fault without a restart](other-files-leave-the-reserve.md).

**Kind:** broken promise

**Promise:** If something else fills a node's disk, backups go on with one spare (docs/runbook.md).

**Showed as:** A disk of 600 MB held 120 MB of shards, and another file left 49 MB free. Once its node had restarted, a backup exited 1 with "s0-1 is full". `status` says that the site is full, and hosts use their next site.

**Cause:** What took the last of a disk's room is known only in memory (`spell` in `internal/site/shard/space.go`). After a restart, a disk with over an eighth of shards and over a quarter of its reserve left counts as full of shards.

**How to avoid it:** Remove the other files, or stop that node until you can.

**Fix:** None yet. The node would have to keep that note on a disk that is nearly full.

**Test:** `test/known/storage/restart-forgets-who-filled-the-disk.py`

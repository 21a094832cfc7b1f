# A site of three refuses backups after a node restarts whose disk other files have nearly filled

**Found by:** The model that fixed [the same fault without a restart](other-files-leave-the-reserve.md).

**Kind:** broken promise

**Promise:** If something else fills a node's disk, backups go on with one spare (docs/runbook.md).

**Showed as:** A disk of 600 MB held 120 MB of shards, and another file left 49 MB free. Once its node had restarted, a backup exited 1 with "s0-1 is full". `status` says that the site is full, and hosts use their next site.

**Cause:** What took the last of a disk's room was known only in memory. After a restart, a disk with over an eighth of shards and over a quarter of its reserve left counted as full of shards.

**Fix:** The node notes it in its map of the shards whenever it has changed by a thirty-second of the free room (`internal/site/shard/spell.go`).

**Wrong guess:** That the note would have to be written on a disk that is nearly full. What it says is known while there is still plenty of room.

**Test:** `TestARestartRemembersWhatFilledADisk`.

**Cost:** A row in the map for each disk. A node that has lost its map guesses as before.

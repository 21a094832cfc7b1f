# A backup or restore waits without end at a site whose storage has stalled, although another site is healthy.

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** If a site is down, a backup moves to the next one, and users can restore from any surviving site.

**Showed as** The file system with the first site's data folders is frozen, as when a SAN stalls. `backup`, `restore ID` and `restore latest` print no warning and are still waiting when they are stopped. With the nodes paused instead, all three finish at the second site within 40 s.

**Cause** The nodes go on sending heartbeats that say ready, and `call.run` in `internal/api/client/call.go` waits for as long as those come. Nothing bounds a call that makes no progress.

**Fix** A node whose write to its log has taken 15 seconds says in its heartbeats that it cannot serve, and why, so hosts move on as they do from a site without a leader. Elections are left alone, since no other node of the site would do better.

**Test** `TestASiteWhoseDisksAllHangSaysThatItCannotServe`.

**Cost** A host gives up on a site at which every node's log takes that long to sync, where it used to wait.

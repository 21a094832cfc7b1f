# A backup or restore waits without end at a site whose storage has stalled, although another site is healthy.

**Kind** hang

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** If a site is down, a backup moves to the next one, and users can restore from any surviving site.

**Showed as** The file system with the first site's data folders is frozen, as when a SAN stalls. `backup`, `restore ID` and `restore latest` print no warning and are still waiting when they are stopped. With the nodes paused instead, all three finish at the second site within 40 s.

**Cause** The nodes go on sending heartbeats that say ready, and `call.run` in `internal/api/client/call.go` waits for as long as those come. Nothing bounds a call that makes no progress.

**Right result** A node that cannot write its log says that it is not ready, so that the host moves on.

**How to avoid it** Pass `--site` with a healthy site, or stop the stalled site's nodes.

**Test** `test/known/host/stalled-site-is-never-left.py`

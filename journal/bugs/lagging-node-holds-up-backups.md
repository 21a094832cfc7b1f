# A node that lagged behind the log held up every host that picked it

**Found by** A model that wrote none of the code.

**Showed as** After a follower had been paused for a minute at a busy site, backups of 4 KB took up to 31 s while the two other nodes were idle.

**Cause** A node was ready once it had synced the log, whatever it had applied. So it took calls, and its heartbeats told hosts to wait.

**Fix** A follower that [lags](../current-state.md) refuses calls, says so in its heartbeats and probes, and is given no work. A new leader that lags passes the lead on.

**Test** `TestBackupsGoRoundANodeThatLags`, `TestAFollowerThatLagsIsPassedOverAndStaysUp` and `TestANodeThatIsElectedBehindCostlyEntriesPassesTheLeadOn`.

**Cost** The other nodes carry its share meanwhile, and `status` is unhealthy and names it.

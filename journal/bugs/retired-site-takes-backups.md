# A retired site that returns confirms backups for as long as any other site is down, although it lists itself as retired

**Kind** broken promise

**Status** open

**Found by** a model that wrote none of the code, testing the core

**Promise** "If a retired site returns, the others fetch its snapshots, but it refuses backups." The runbook then has the operator stop it once `site lost` is empty.

**Showed as** Of three sites, s2 is retired, and both others acknowledge that. s1 is down when s2 starts again. s2 reaches s0, and its own `site list` calls it retired, but 15 s later a backup there exits 0.
So its hosts do not move on, and keep saving to a site that is about to be switched off. With s1 up, the backup is refused.

**Cause** `LeftBehind` in `internal/snapshots/catalog/members.go` is true only at a site that is synced. A site that returns has had a cold start, so it is not synced until every member has acknowledged its new log. One member that is down or out of reach prevents that.

**Right result** A site that has the whole catalog of any member, and finds itself retired there, refuses backups.

**How to avoid it** Keep hosts away from a retired site that is started again, or start it only while all other sites are up.

**Test** `test/known/record/retired-site-takes-backups.py`

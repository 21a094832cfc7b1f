# A retired site that returns confirms backups for as long as any other site is down, although it lists itself as retired

**Found by** a model that wrote none of the code, testing the core

**Promise** "If a retired site returns, the others fetch its snapshots, but it refuses backups." The runbook then has the operator stop it once `site lost` is empty.

**Showed as** Of three sites, s2 is retired, and both others acknowledge that. s1 is down when s2 starts again. s2 reaches s0, and its own `site list` calls it retired, but 15 s later a backup there exits 0.
So its hosts do not move on, and keep saving to a site that is about to be switched off. With s1 up, the backup is refused.

**Cause** `LeftBehind` in `internal/snapshots/catalog/members.go` is true only at a site that is synced. A site that returns has had a cold start, so it is not synced until every member has acknowledged its new log. One member that is down or out of reach prevents that.

**Fix** A site refuses backups as soon as its records say that it is retired, unless it is half way through the history of a rebuild.

**Test** `TestARetiredSiteTakesNoBackupsWhileAMemberIsDown`.

**Cost** A site that was taken back while it was down refuses backups until it hears so.

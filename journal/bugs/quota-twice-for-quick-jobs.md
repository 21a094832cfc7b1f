# Short backups of one host that end at several sites within one round trip each get the whole quota

**Found by:** A model that wrote none of the code, testing the core.

**Promise:** A quota limits what a host adds at all sites together, and a change of site lets it add a sixteenth more (docs/monitoring.md). It holds "when two backups run at two sites" (CHANGELOG.md).

**Showed as:** Under a quota of 5 MB, four jobs of 4 MB that began together at four sites, 80 to 250 ms apart and all in contact, were all saved. At one site only one is.
Jobs of 36 MB under a quota of 40 MB took long enough for the quota to hold, so the excess is about what a host can send in a round trip.

**Cause:** `ledger.settle` judges by what the site has heard, and does not wait for the other sites. `attempt.yieldsTo` counts another site's running backup only once it has been seen to grow three times.

**Fix:** A backup that ends under a quota claims its bytes in its site's ledger, and then reads the ledgers of the sites in contact (`usage/claim.go`). So of two that end together, at least one sees the other. If they don't both fit, the one with the higher key stands back until the other is settled or refused. A site that is out of contact, or does not answer in time, is left out, so a site that is cut off still takes backups.

**Test:** `TestBackupsThatEndTogetherAtSeveralSitesShareOneQuota` and `TestASiteThatIsCutOffKeepsAQuotaByItself` in `internal/admin/usage`.

**Cost:** The commit of a host with a quota waits for one round trip to the farthest site, and a few more on a new connection. Until a cut has been noticed, it waits three to eight seconds. Hosts without a quota wait for nothing.

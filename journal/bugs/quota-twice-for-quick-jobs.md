# Short backups of one host that end at several sites within one round trip each get the whole quota

**Found by:** A model that wrote none of the code, testing the core.

**Kind:** broken promise

**Promise:** A quota limits what a host adds at all sites together, and a change of site lets it add a sixteenth more (docs/monitoring.md). It holds "when two backups run at two sites" (CHANGELOG.md).

**Showed as:** Under a quota of 5 MB, four jobs of 4 MB that began together at four sites, 80 to 250 ms apart and all in contact, were all saved. At one site only one is.
Jobs of 36 MB under a quota of 40 MB took long enough for the quota to hold, so the excess is about what a host can send in a round trip. `test/known/core/quota-twice-for-quick-jobs.py` shows it.

**Cause:** `ledger.settle` judges by what the site has heard, and does not wait for the other sites. `attempt.yieldsTo` counts another site's running backup only once it has been seen to grow three times.

**How to avoid it:** Run a host's jobs one after another, or at one site.

**Fix:** None yet.

# While a site rebuilds, it refuses the nightly backup of every host that is larger than its quota, although the host has changed nothing

**Found by:** A model that wrote none of the code, testing the core.

**Kind:** broken promise

**Promise:** A quota limits what a host adds at all sites together, after deduplication (docs/monitoring.md). A rebuilding site takes backups (docs/disaster.md), and a backlog must not starve tonight's backups.

**Showed as:** A host's 30 MB were at both sites, and its quota was 10 MB a night. Its own site lost its disks and was fetching snapshots over a slow link. The host's backup, with 1 kB changed, exited 1 with
"this backup would take host web past its quota ...; leave out what has grown". It did not move on to the healthy site in its profile, so nothing was saved.
The same backup is saved before the fault and after the rebuild. A nightly quota is usually far below a host's size, and a rebuild can take days. `test/known/core/quota-refuses-hosts-of-rebuilding-site.py` shows it.

**Cause:** The site lists no base, so the host sends everything. `ledger.charge` in `usage/ledger.go` counts all that this site lacks as added, even chunks of the host's own snapshots that the site is about to fetch anyway.
The refusal is a `Conflict`, after which a host tries no other site.

**How to avoid it:** Send hosts to another site, or lift their quotas, until the rebuild has ended.

**Fix:** None yet.

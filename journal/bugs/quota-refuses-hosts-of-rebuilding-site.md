# While a site rebuilds, it refuses the nightly backup of every host that is larger than its quota, although the host has changed nothing

**Found by:** A model that wrote none of the code, testing the core.

**Promise:** A quota limits what a host adds at all sites together, after deduplication (docs/monitoring.md). A rebuilding site takes backups (docs/disaster.md), and a backlog must not starve tonight's backups.

**Showed as:** A host's 30 MB were at both sites, and its quota was 10 MB a night. Its own site lost its disks and was fetching snapshots over a slow link. The host's backup, with 1 kB changed, exited 1 with
"this backup would take host web past its quota ...; leave out what has grown". It did not move on to the healthy site in its profile, so nothing was saved.
The same backup is saved before the fault and after the rebuild. A nightly quota is usually far below a host's size, and a rebuild can take days.

**Cause:** The site lists no base, so the host sends everything. `ledger.charge` in `usage/ledger.go` counts all that this site lacks as added, even chunks of the host's own snapshots that the site is about to fetch anyway.
The refusal is a `Conflict`, after which a host tries no other site.

**Fix:** A site that lacks some of a host's snapshots asks the sites that have them which of an upload's chunks they hold, and does not charge for those (`usage/elsewhere.go`). That also covers a site that is merely behind. If none answers, a rebuilding site lets a backup bring as much as the largest snapshot that it lacks of that host, on top of the quota. Other sites don't, since a host can choose its site and the size that it reports.

**Test:** `TestAHostIsNotChargedForWhatItsSiteHasYetToFetch` in `internal/admin/usage`, and `TestARebuildingSiteTakesAHostThatIsLargerThanItsQuota` in `test/e2e`.

**Cost:** Each such upload of a host with a quota waits for a round trip, and sends 32 bytes a chunk to each site that is asked. A site that is in contact but does not answer holds it up for three to eight seconds.

**What failed:** The first fix still refused the backup, because an upload is let in by its size as it came, and one of 16 MB is larger than a quota of 10 MB. A rebuilding site now goes by what is new. Sending the host on to another site was ruled out: a stream can't be read twice, and `--site` allows no other.

**Still so:** A site that is behind but not rebuilding, and that reaches no site with the host's snapshots, charges for all that it lacks.

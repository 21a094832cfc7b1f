# A full site spends its hosts' kept room on a copy for which nothing is freed, and then refuses their backups

**Found by:** A model that wrote none of the code, testing a full site's replacements.

**Promise:** Of new copies, only "a snapshot for which a policy would expire at least as many bytes" may use the kept room, and "the room returns after the trash period" (docs/runbook.md).

**Showed as:** Under `--keep-last 1`, a host's snapshot held 30 MB of files that another host also has. Its successor had 20 MB of new data and a log that compresses. s1 had 31 MB free and took no copies, but fetched this one and let the old one go. After the trash period and `gc` it had 11 MB free, and refused its own host's backup of 15 MB. 90620ca did not fetch the copy, and took the backup.

**Cause:** `replacements` in `internal/mesh/retention/replacements.go` now lets a snapshot with a parent count although it added less than its successor brings. `pays` compares it only with the next snapshot of its job, and so takes data that other hosts still use for data that will go. Without the log, the estimate in `holdsAlone` makes the same mistake, also in 90620ca.

**Fix:** Before it lends its kept room, the site takes a sample of 1,024 of the chunks that are to go, and looks for them in the snapshots that will stay (`replicate/shared.go`). The pack table says which hosts those can belong to. It declines if what is left is under seven eighths of what was to be freed, and looks again later, since the other snapshots may go.

The snapshots that stay are those that the site would have after all its replacements. Otherwise two hosts with the same data would each keep the other's successor out. The earlier guess that only a collection could tell was wrong: a sample needs only the manifests.

**Test:** `TestAReplacementIsTakenOnlyIfNoOtherSnapshotKeepsWhatGoes`.

**Cost:** The successor's list crosses the link once more, and the leader reads the lists of the hosts that share packs with the old snapshot. It stops after four million chunks, and takes what it has not found by then to be freed.
A site for which no replacement frees anything stays behind until it gets room, as it does when none fits.

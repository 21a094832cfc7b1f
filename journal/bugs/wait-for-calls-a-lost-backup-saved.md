# `backup --wait-for` says that a snapshot is saved after its only site has lost it

**Found by:** A model that wrote none of the code, testing a record of requests.

**Kind:** wrong answer

**Promise:** `backup` exits 0, 3 or 4 only when all of the snapshot is on disk, and `--wait-for 2` covers the loss of the site (docs/promises.md). Exit 4 means that the snapshot is saved, and the wait ran out (docs/backup.md).

**Showed as:** A backup with `--wait-for 2 --wait-timeout 0s` waited at a site that was cut off. The site lost its disks and started empty. The command at once exited 4 with "is saved, but is known to be only at s0: site s0 does not list snapshot". No site had it. The record had the same answer from a site that was rolled back.

**Cause:** `Site.Await` in `internal/api/client/snapshots.go` ends on `NotFound` without asking the other sites. `awaitSites` in `internal/cli` turns every error into exit 4, with the sites that it last heard of.

**Fix:** On `NotFound`, `Await` asks the other sites, and goes on waiting while one lists the snapshot. A site that says that it lacks the snapshot no longer counts, whatever the others last heard of it. If no copy is known, the backup exits 1 without a summary, also if it was partial.

**Test:** `TestAWaitDoesNotCountOnASiteThatHasLostTheSnapshot` in `internal/api/client`.

**Cost:** The backup also exits 1 if a copy exists at a site that the host has neither heard of as a holder nor can reach.

# `seed export` leaves out, without a warning, the snapshots that its own site has yet to fetch

**Kind:** wrong answer

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** "Export writes the data of every snapshot that a site doesn't list" (`seed export --help`).

**Showed as:** s2 is cut off. s0 knows of a snapshot of 60 MB that it is still fetching from s1. `seed export --for s2 --all` at s0 writes 392 KiB and exits 0 with "the disks hold what s2 lacks of 1 snapshot at s0". Nothing says that s0 knows of more, which will have to cross the link.
By the code, the same holds for a full site, and for a snapshot that `check` has hidden after the export's own error advised it.

**Cause:** `Export.plan` in `internal/host/seed/export.go` goes through the listed snapshots. `checkComplete` in `internal/cli/rebuilding.go` refuses only a site that is rebuilding.

**Fix:** A site can't write what it lacks, so the export first asks for the snapshots that only third sites have (`api.SeedOmitted`), also in the trash. It gives their number and those sites, and a run at one of them with the same folders adds them.

**Test:** `TestAnExportCountsWhatItsSiteHasYetToFetch` in `test/e2e`.

**Cost:** One more method. The exit code stays 0, since in a busy mesh something is always on its way.

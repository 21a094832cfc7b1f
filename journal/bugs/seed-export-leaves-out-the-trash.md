# `seed export --all` says that the disks hold what a destroyed site lacks, but the site stays unhealthy until its trash has crossed the link

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** `--all` writes every snapshot, for a site that has lost its data (the help). The disks get all that the site last said that it had (docs/moving-in.md).

**Showed as:** s1 is wiped while a snapshot of 30 MB is in the trash. The export writes 392 KiB, and says that the disks hold what s1 lacks. After the import, s1 is not healthy: "1 snapshot in the trash must be fetched again from other sites". No option puts that on the disks, and no other site may be taken down meanwhile.

**Cause:** `Export.plan` in `internal/host/seed/export.go` reads only the listed snapshots. A rebuilt site now also fetches the trash that it had.

**Fix:** After the listed snapshots, the export writes those in the trash that the other site has had and that can still be undeleted (`api.SeedTrash`). Those are the ones that it fetches again. They come last, so disks that are too small get the listed snapshots first.

**Test:** `TestShippedDisksHoldTheTrashOfADestroyedSite` in `test/e2e`.

**Cost:** The disks need room for the trash. If a snapshot is freed while it is being written, the export fails, and goes on when it is run again.

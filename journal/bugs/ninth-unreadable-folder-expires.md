# A policy expires the last copy of an unreadable folder after eight others were unreadable for a while

**Found by:** A model that wrote none of the code, testing the gaps that earlier fixes left.

**Kind:** loss

**Promise:** A policy keeps "the last with a file that later backups could not read, until that is read again or deleted" (docs/retention.md). The manual gives the limit of eight.

**Showed as:** A host exits 3 each night. A small folder becomes unreadable for good, and then eight larger ones do, each on its own night. Once those eight are mended, `--keep-last 3` expires every snapshot that has the small one. With seven it keeps the last. While all stay unreadable nothing is lost, even with twelve.

**Cause:** `records` in `internal/front` cuts the list to `maxFuller`, and later backups look only at what recent ones spare. The dropped snapshot stays for a time, because `Spared.Covers` also protects whatever is older than a spared one.

**Fix:** After a full list, `findCrowdedOut` also searches the snapshots that any unexpired one of the job names for unread files. One that was left out is thus named again as soon as there is room.

**Test:** `a-ninth-outlasts-eight` in `TestAPartialSnapshotSparesTheLastWithWhatItCouldNotRead`.

**Cost:** While the list is full, each backup is compared with up to 64 snapshots, the newest first. One that lies behind more than that is still not found again.

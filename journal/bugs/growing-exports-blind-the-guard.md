# Dated exports that grow evenly keep a job unusual, and a policy then expires every good copy of newer photos that are encrypted

**Found by:** A model that wrote none of the code, testing recent changes to what a policy keeps.

**Kind:** loss

**Promise:** "A policy also keeps the last snapshot from before the job ... replaced several with new files that repeat their sizes, or began to replace over twice as much such content as usual" (docs/retention.md).

**Showed as:** Each night replaces 30 encrypted exports, which have the date in their names, with ones that are 64 bytes longer. Then 600 photos are saved, and later renamed and encrypted behind their headers, 100 a night. `--keep-last 3` expires all three snapshots that have them intact, also with a day between the backups. If the exports don't grow, or with 308c68d, it keeps the last.

**Cause:** `findEcho` in `internal/front/echoes.go` takes a size for a dump's only if the third tree has it within 16 bytes. Files that all grow by the same amount therefore make an echo at every backup, which counts as `once` and is never usual. The job is `Unusual` from its second backup on, and [an unusual job has no guard for newer files](edited-photo-blinds-the-guard.md).

**Fix:** `findEcho` first leaves out the sizes that the third tree repeats at any one growth. That may be a negative one, since the third tree may be the earlier.

**Test:** `dumps-that-grow-evenly` in `TestSizesTellAnAttackFromARotation`.

**Cost:** One more search of the sizes, and only once an echo has been found.

# After one photo was edited, a policy expires every good copy of newer photos that are encrypted and renamed

**Found by:** A model that wrote none of the code, testing recent changes to what a policy keeps.

**Kind:** loss

**Promise:** "A policy also keeps the last snapshot from before the job ... replaced several with new files that repeat their sizes, or began to replace over twice as much such content as usual" (docs/retention.md).

**Showed as:** A user edits one photo of 100. Then 60 new ones are saved for three backups, and are renamed and encrypted behind their headers, ten before each backup, and 16 bytes longer. `--keep-last 3` expires all three snapshots that have them intact. Without the edit it keeps the last. 308c68d does the same.

**Cause:** The edit makes the job `Unusual`, which keeps only the snapshot from before the edit. `guardOfNewer` in `internal/front/away.go` asks only `spoilsNewer`, which sees nothing in new names of the same kind with the same header. It is the case that [an earlier fix](doubt-leaves-newer-files-unguarded.md) left out, except that here the sizes do give the attack away.

**Fix:** While the job is `Unusual`, `guardOfNewer` also spares the last snapshot if `echoesNewer` finds an echo among those of its files that the kept one lacks, and that were not merely moved. Edits make none. Newer photos that are renamed and encrypted too few at a time for an echo still keep no snapshot of their own.

**Test:** `TestAnEditedPhotoLeavesNoNewerOnesUnguarded`.

**Cost:** Once there is an echo, up to two trees are read whole. Dumps of steady sizes that begin during the doubt keep one more snapshot.

**Wrong guesses:** At first only the backup before the last served as the third tree. Dumps that are not made each night then kept another snapshot at every rotation. The kept snapshot now serves too.

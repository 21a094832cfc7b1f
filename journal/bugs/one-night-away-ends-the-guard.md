# If a folder of slowly encrypted photos was missing for one backup, a policy expired the last snapshot from before the attack

**Found by:** A model that wrote none of the code, testing recent changes to what a policy keeps.

**Kind:** loss

**Promise:** "A policy also keeps the last snapshot from before the job replaced such a file under its own name ... That snapshot stays for as long as the same pace holds" (docs/retention.md).

**Showed as:** A job has text files and a folder of photos, which is two fifths of it. The photos are encrypted under their own names, 8% a backup, and `--keep-last 3` keeps the last good snapshot. For one backup the folder is empty, as when a share is not mounted, and then the encrypted photos are back. Five backups later the policy keeps only three ruined snapshots, and nothing is flagged. The good one stays if the folder is unreadable for that night, or is over half of the job.

**Cause:** On that night `madeUp` in `internal/front/renewal.go` takes the photos for merely deleted, so the snapshot has neither `Unusual` nor `Spoiling`. It is not shrunken either. `before` in `internal/front/past.go` looks for the old steady snapshot only while the recent ones are in doubt, so the one without photos takes its place. Beside that, the encrypted photos are merely new files.

**Fix:** Missing files begin no doubt, but they no longer end one. Before a backup ends `Unusual` or `Spoiling`, `isAway` in `internal/front/away.go` counts what it lacks of the snapshot from before, as if that were ruined. `Spoiling` had the same gap, for encrypted text.
A file is missing if it is nowhere in the tree, and its folder has gained no file in its place. That is counted folder by folder, since growth or a dump elsewhere would hide the gap in the job's totals.
The first version trusted the folders that `Diff` pairs up, and so missed a folder that had left a neighbour with a like name and the same file names.

**Not covered:** A folder that goes away before any doubt and comes back encrypted is a deletion and some new files. If as many other files stand in the folder's place, they count as its replacement, which may be usual for the job.

**Test:** `TestFilesThatAreAwayEndNoDoubt`.

**Cost:** If files are deleted for good while a job is in doubt, the snapshot from before stays longer: 46 days for a tenth of the job. The backup that ends a doubt compares the two trees once more, and reads the whole file list if much is missing.

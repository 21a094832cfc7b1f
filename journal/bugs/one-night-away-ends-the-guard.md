# If a folder of slowly encrypted photos is missing for one backup, a policy expires the last snapshot from before the attack.

**Found by:** A model that wrote none of the code, testing recent changes to what a policy keeps.

**Kind:** loss

**Promise:** "A policy also keeps the last snapshot from before the job replaced such a file under its own name ... That snapshot stays for as long as the same pace holds" (docs/retention.md).

**Showed as:** A job has text files and a folder of photos, which is two fifths of it. The photos are encrypted under their own names, 8% a backup, and `--keep-last 3` keeps the last good snapshot. For one backup the folder is empty, as when a share is not mounted, and then the encrypted photos are back. Five backups later the policy keeps only three ruined snapshots, and nothing is flagged. The good one stays if the folder is unreadable for that night, or is over half of the job.

**Cause:** On that night `madeUp` in `internal/front/renewal.go` takes the photos for merely deleted, so the snapshot has neither `Unusual` nor `Spoiling`. It is not shrunken either. `before` in `internal/front/past.go` looks for the old steady snapshot only while the recent ones are in doubt, so the one without photos takes its place. Beside that, the encrypted photos are merely new files.

**How to avoid it:** Keep weekly and monthly snapshots as well, and hold a snapshot that `policy apply --dry-run` keeps beyond the rules.

**Fix:** None yet.

# A policy expires nothing of a host that has another unreadable file each night, and now and then deletes a tenth of its data

**Found by:** A model that wrote none of the code, testing recent changes to what a policy keeps.

**Kind:** broken promise

**Promise:** The `--keep` rules are restic's. A smaller partial snapshot "does take slots if the files were deleted", and "a job keeps up to eight partial snapshots" for unread files (docs/retention.md).

**Showed as:** Each night another file of a hundred can't be read. Every third night a folder of exports, a seventh of the job, is cleared out. `--keep-last 3` keeps 30 snapshots of 30, each with the reason "last". If the unreadable file is always the same, or with 308c68d, it keeps three.

**Cause:** `withFuller` in `internal/mesh/retention/flaws.go` runs the policy once more at each step of a tenth for which `mayOmitFrom` holds. That asks whether the newest snapshot spares the one before the step or any later one. So one unread file of last night makes every deletion in the job's history count as a step, each with a whole set of snapshots of its own.

**Fix:** A step counts only if the newest snapshot spares the one before it and not the one after. Also, a snapshot that is named for unread files now answers for the earlier ones, which used to stay with it. It must be at every site and beyond doubt, and the list that names it must not be full.

**Test:** "another file is locked each night", "or before another file was locked" and "a full list may have left some out" in `TestWhatIsKept`.

**Cost:** While a job names eight snapshots for unread files, nothing before the newest of them expires.

**Wrong guesses:** At first a named snapshot answered for the earlier ones even in a full list. A second reading, by another model, showed that this would at once have expired the last copy of a [ninth unreadable folder](ninth-unreadable-folder-expires.md).

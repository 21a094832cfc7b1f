# A policy expires every good copy of a folder that is unreadable for a night and comes back encrypted

**Found by:** A model that wrote none of the code, testing recent changes to what a policy keeps.

**Kind:** loss

**Promise:** "Once files that compressed begin to give way to files that don't", a policy keeps the last snapshot from before (docs/retention.md).

**Showed as:** A folder with 15 of a job's 115 files is unreadable for one backup, and encrypted in the next. `--keep-last 3` expires all four good snapshots. Without the unreadable night it keeps the last, and so it does with 60 of 160 files. 308c68d loses them too.

**Cause:** `before` in `internal/front/past.go` stops at the partial snapshot and takes it for intact. It lacks the files, so `assessSpoiling` takes the encrypted ones for new.

**Fix:** None yet. Have `before` go on past a partial snapshot, to the last whole one and to those that it spares for unread files.

**Test:** `test/known/retention/unreadable-folder-returns-encrypted.py`.

# `diff` says that nothing changed in what neither backup could read

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** wrong answer

**Promise:** "What the backup could not read is named in a warning", and "`diff` shows what it may hold as `?`" (docs/restore.md).

**Showed as:** A file is unreadable to both backups, and is rewritten between them. `diff` prints "0 files changed", with no `?` and no warning, although the two entries have different times. So it does for an unreadable folder that gains a file.

**Cause:** `isUnread` in `internal/cli/diff.go` returns `unread[0] != unread[1]`, and the two empty contents are then equal.

**Fix:** Such an entry is `?` if it differs at all. If both snapshots are partial, a warning says that more may have changed.

**Test:** `TestDiffSaysThatNeitherBackupReadEverything`, for the warning.

# A job stops expiring if its users edit Word files and another file is sometimes locked

**Found by:** A model that wrote none of the code, testing a change to the guards.

**Kind:** broken promise

**Promise:** A policy keeps up to four snapshots for unread files that came back ruined (docs/retention.md).

**Showed as:** `--keep-last 3` kept 8, 13, 18 and 23 snapshots after each ten nights.

**Cause:** It came with [the fix for folders that return encrypted](unreadable-folder-returns-encrypted.md). Each of those four also protected every earlier snapshot.

**Fix:** Once every site has such a snapshot, it protects only itself.

**Test:** `TestASnapshotKeptForReturnedFilesKeepsNoEarlierOnes`.

**Also seen:** That fix added a field to `spares`, so records that the few builds before it wrote with spares can't be read. No release wrote any.

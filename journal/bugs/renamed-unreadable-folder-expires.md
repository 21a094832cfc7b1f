# On a host that is always partial, a policy expires the last copy of an unreadable folder once a folder above it is renamed

**Found by:** A model that wrote none of the code, testing recent changes to what a policy keeps.

**Kind:** loss

**Promise:** A policy keeps "the last with a file that later backups could not read, until that is read again or deleted" (docs/retention.md).

**Showed as:** A host exits 3 each night for one folder. `sales/contracts` becomes unreadable too, and the next day `sales` is renamed. `--keep-last 3` expires every snapshot that has the contracts. Without the rename it keeps the last. 308c68d loses them too.

**Cause:** `unreadShare` in `internal/front/unread.go` goes by paths. The old path is gone from a folder that could be read, so its files count as deleted. The same happens if the folder is away for one backup.

**Fix:** None yet. Go on sparing a snapshot while the new one has an omitted entry at a path that the spared one lacks, and that came as an earlier omission went.

**Test:** `test/known/retention/renamed-unreadable-folder-expires.py`.

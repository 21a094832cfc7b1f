# On a host that is always partial, a policy expired every snapshot with a small folder that became unreadable too

**Found by:** A model that wrote none of the code, testing policies on partial snapshots.

**Kind:** loss

**Promise:** A policy keeps a snapshot if every newer one is worse (docs/retention.md).

**Showed as:** A host exits 3 each night for one folder that it may not read. A second folder, under a tenth of the job, becomes unreadable. Three backups later, `--keep-last 3` has expired every snapshot that has it.

**Cause:** A record only counts its omissions, so `mayReplace` in `internal/mesh/retention/flaws.go` could tell two partial snapshots apart only by size.

**Fix:** At a partial commit, `assessUnread` in `internal/front/unread.go` compares the manifest with those of the snapshots before it, and of those that they spare. The record's field `Spares` names each that is the last with a file at or below an omitted path, and a policy keeps those. The field travels with the record, so a job may change sites. The first backup after an upgrade also searches the last 32 snapshots.
The first version spared every snapshot that had such a file, and so kept eight of a host on which another file is locked each night.

**Test:** `TestAPartialSnapshotSparesTheLastWithWhatItCouldNotRead`, and `TestWhatIsKept`, "a small folder can't be read".

**Cost:** Up to eight more snapshots for an always-partial job, and a comparison of manifests with each at its commits.

**Not covered:** If files become unreadable on more than eight different nights, the older snapshots with least such content are no longer named. They stay while a later one is spared, and [then expire](ninth-unreadable-folder-expires.md). Empty files, and entries that are no files, [keep no snapshot](unreadable-folder-of-links-expires.md).

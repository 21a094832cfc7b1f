# On a host that is always partial, a policy expires the last copy of an unreadable folder once a folder above it is renamed, if its own name or time changes too

**Found by:** A model that wrote none of the code, testing recent changes to what a policy keeps.

**Kind:** loss

**Promise:** A policy keeps "the last with a file that later backups could not read, until that is read again or deleted" (docs/retention.md).

**Showed as:** A host exits 3 each night for one folder. `sales/contracts` becomes unreadable too, and the next day `sales` is renamed. `--keep-last 3` expires every snapshot that has the contracts. Without the rename it keeps the last. 308c68d loses them too.

**Cause:** `unreadShare` in `internal/front/unread.go` goes by paths. The old path is gone from a folder that could be read, so its files count as deleted. The same happens if the folder is away for one backup.

**Fix:** In part. An entry that has gone counts as unread while the new snapshot has an omitted one of the same name, type and modification time at a path that the older one lacks. The files are still lost if that time changes too, or if the folder is away for one backup. A change of its own name is followed [in most cases](moved-unreadable-folder-loses-its-trail.md).

**Test:** `moved`, `moved-at-once` and the two namesakes in `TestAPartialSnapshotSparesTheLastWithWhatItCouldNotRead`. `test/known/retention/renamed-unreadable-folder-expires.py` shows what is left.

**Cost:** A partial backup walks its differences from each such snapshot twice.

**Wrong guesses:** Going by any new omission, or by its name alone, was considered and not tried. A job with dated folders, in which today's log is locked and the oldest folder is deleted, would spare every snapshot for good.

**Since:** `test/e2e/testdata/host/policy-renamed-unreadable.sh` replaces the script. Hosts carry unreadable folders forward, and the code above is gone.

# A restore over very many immutable files with hard links left copies in place of links, and took the lock from their other names

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Kind:** wrong answer

**Promise:** Files are stored with their "`chattr` flags, hard links and holes" (docs/backup.md), and the fix of restore-unlocks-other-names keeps the lock on a replaced file's other names.

**Showed as:** 1,500 immutable files have a name in each of two folders, and a third outside. With `ulimit -n 1024`, a restore of an older version over the two folders exits 0. For 100 to 900 of the files, by how its workers race, it warns "it is a copy of ..., not a hard link: rename: operation not permitted". Their names outside the target have lost the lock, of which it says nothing. With a limit of 16,384 all is right.

**Cause:** `relockLater` in `internal/host/restore/relock.go` locks the replaced files again as soon as it holds an eighth of the limit on open files. A second name that was examined while its file was unlocked then can't be replaced by a link. `placeAlone` lifts the lock once more to write a copy, and does not set it again.

**Fix:** `replace` in `internal/host/restore/relock.go` lifts the lock again just before the rename, and holds the old file to lock it later. No file is locked again between those steps. Links and copies both go through it.

**Test:** `TestAsAnAdministratorWould/restore-many-locks`.

**Cost:** Locked files are renamed into place one at a time.

# A policy expires the last copy of an unreadable folder of symlinks and empty files

**Found by:** A model that wrote none of the code, testing the gaps that earlier fixes left.

**Kind:** loss

**Promise:** A policy keeps "the last with a file that later backups could not read, until that is read again or deleted" (docs/retention.md).

**Showed as:** A host exits 3 each night. A folder with three symlinks and an empty file becomes unreadable too. `--keep-last 3` expires every snapshot that has it. With one byte in the file it keeps the last.

**Cause:** `unreadShare` in `internal/front/unread.go` counts only regular files that are not empty.

**Fix:** It counts symlinks and empty files too, as one byte each, unless the older snapshot has them as omitted. Empty folders, devices, pipes and sockets still keep no snapshot.

**Test:** `a-symlink`, `an-empty-file` and `never-read` in `TestAPartialSnapshotSparesTheLastWithWhatItCouldNotRead`.

**Cost:** An empty lock file that becomes unreadable keeps a snapshot.

# `mount --allow-other` shows a private folder that an earlier release stored as `/`

**Found by:** A model that wrote none of the code, testing the gaps that earlier fixes left.

**Kind:** broken promise

**Promise:** "Only the user who mounts can enter a private folder that was stored as `/`" (docs/restore.md).

**Showed as:** The first release saves a folder of mode 0700 with `--map-path FOLDER=/`, and the mesh is upgraded. In the mount, any user reads those of its files that have mode 0644. Stored as `/ann`, it stays closed.

**Cause:** `internal/host/mount/menu.go` goes by the record's `Private`, which records before version 3 lack.

**Fix:** None yet. Close the root of such a snapshot whenever `/` is one of its paths. That shuts other users out of older backups of whole machines too.

**Test:** `test/known/host/mount-opens-root-of-older-snapshot.sh`.

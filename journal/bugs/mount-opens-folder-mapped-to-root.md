# `mount --allow-other` shows a private folder that was stored as `/`

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** broken promise

**Promise:** Nothing becomes readable by more people than it was.

**Showed as:** A folder of mode 0700 is saved with `--map-path FOLDER=/`. In the mount, any user reads those of its files that have mode 0644.

**Cause:** The root of a snapshot has no entry, and so no owner or mode.

**Fix:** The record has a new field, `private`, which is set if the folder's mode or ACL shuts anybody out. The mount then gives the snapshot's root mode 0700.

**Test:** `test/e2e/testdata/host/mount-private-root.sh`.

**Cost:** Field 32 in version 3 of the record. The folder's own owner is shut out too, unless they mount it. Older snapshots don't say, and [stay open](mount-opens-root-of-older-snapshot.md).

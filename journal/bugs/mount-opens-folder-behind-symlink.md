# `mount --allow-other` shows private files that were saved through a symlink

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** broken promise

**Promise:** `--allow-other` lets "other users read what the recorded permissions allow" (`mount --help`). That holds to the letter, but the permission that kept the files private was not recorded.

**Showed as:** `letters` is a symlink into a home folder of mode 0700, and `letters/` is backed up. In the mount, any user reads the files, which they can't on the host. So they can if a folder of mode 0700 is stored as `/` with `--map-path`.

**Cause:** `saveWay` and `savePlace` in `internal/host/backup/place.go` record the folders of the path as it was named, and not those that the symlink passes. The root of a snapshot has no mode.

**Fix:** With `--allow-other`, a folder that a symlink led to is closed to all but its owner. [A folder that is stored as `/`](mount-opens-folder-mapped-to-root.md) needed a fix of its own.

**Cost:** Other users can't read a public source behind a symlink either, such as `/lib/modules`.

**Test:** `TestOtherUsersStayOutOfAFolderThatASymlinkLedTo`.

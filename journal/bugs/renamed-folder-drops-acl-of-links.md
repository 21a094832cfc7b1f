# A folder that is renamed during a backup costs its hard links their ACLs

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** wrong answer

**Promise:** Files are stored with their "extended attributes, ACLs" and "hard links" (docs/backup.md), and "a file that loses its ACL or group never becomes readable by more people" (docs/restore.md).

**Showed as:** A folder is renamed while the backup is inside it. The second name of a file with an ACL is saved without attributes. Backup and restore exit 0, and that name comes back as a separate file of mode 0660, which its group could not read before.

**Cause:** `XattrsOf` in `internal/host/scan/file_unix.go` asks by the path that the folder was opened by, and takes ENOENT for "no attributes". It also serves symlinks, devices, files with over 1 KiB of attributes, and `--ignore-ctime`.

**Fix:** On Linux `XattrsOf` asks through the open folder, by `/proc/self/fd`, and nowhere does it take an error for "no attributes". After an error a file is opened and read. Anything else is named, unless it has gone.

**Test:** `TestLinksInARenamedFolderKeepTheirAttributes`.

**Cost:** A look-up through `/proc` for each symlink, device and further name of a file. It was not measured.

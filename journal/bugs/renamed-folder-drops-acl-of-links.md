# A folder that is renamed during a backup costs its hard links their ACLs

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** wrong answer

**Promise:** Files are stored with their "extended attributes, ACLs" and "hard links" (docs/backup.md), and "a file that loses its ACL or group never becomes readable by more people" (docs/restore.md).

**Showed as:** A folder is renamed while the backup is inside it. The second name of a file with an ACL is saved without attributes. Backup and restore exit 0, and that name comes back as a separate file of mode 0660, which its group could not read before.

**Cause:** `XattrsOf` in `internal/host/scan/file_unix.go` asks by the path that the folder was opened by, and takes ENOENT for "no attributes". It also serves symlinks, devices, files with over 1 KiB of attributes, and `--ignore-ctime`.

**How to avoid it:** Back up a file system snapshot.

**Fix:** None yet. On Linux, always ask through `/proc/self/fd`, as `anchored` does for long paths. Without it, treat ENOENT as an error if the open folder still has the name.

# A restore strips the ACL of a file whose attributes the backup left out

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** wrong answer

**Promise:** "What the backup could not read is named in a warning", and "a file that loses its ACL or group never becomes readable by more people" (docs/restore.md).

**Showed as:** A file has an ACL and over 1008 KiB of attributes, so the backup leaves them all out and exits 3. A restore says nothing of that, and gives the group the rights of the ACL's mask. In place, it also removes the attributes and the ACL from the live file.

**Cause:** `folder.add` in `internal/host/backup/folder.go` drops the attributes, and leaves no mark in the entry. `setXattrs` in `entry.go` does the same when they can't be read.

**How to avoid it:** Exclude from the restore each file whose attributes the backup named.

**Fix:** None yet. Keep the ACL, which is small, and narrow the mode if it could not be read. To warn and to spare the live attributes, the entry needs a mark.

# A restore strips the ACL of a file whose attributes the backup left out

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** wrong answer

**Promise:** "What the backup could not read is named in a warning", and "a file that loses its ACL or group never becomes readable by more people" (docs/restore.md).

**Showed as:** A file has an ACL and over 1008 KiB of attributes, so the backup leaves them all out and exits 3. A restore says nothing of that, and gives the group the rights of the ACL's mask. In place, it also removes the attributes and the ACL from the live file.

**Cause:** `folder.add` in `internal/host/backup/folder.go` drops the attributes, and leaves no mark in the entry. `setXattrs` in `entry.go` does the same when they can't be read.

**Fix:** The backup keeps the ACLs, label and capabilities of an entry that is too large, and every attribute that it can read. It adds the attribute `meshvault.left-out` as a mark. A restore then warns, and removes no other attributes from a file that it need not rewrite. If the ACL itself is unknown, the group gets no more than the others, also in an archive or a mount. Older snapshots have no mark, and are restored as before.

**Test:** `TestAttributesThatAreLeftOutLeaveAMark` and `TestAttributesThatTheBackupLeftOutAreSparedAndNamed`.

**Cost:** An older release takes the mark for an attribute, which Linux won't let it set.

# A restore of a `--one-file-system` backup removes a mount point's ACL, and opens the disk to its group.

**Kind** security

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** Folders are saved with their ACLs, and one that loses its ACL never becomes readable by more people.

**Showed as** `backup -x /srv /srv/disk/projects` as root, where /srv/disk is a mount point with an ACL, and a restore in place both exit 0. The ACL is gone, its mask has become the rights of the group, and a member reads the files on the disk.

**Cause** `saveFolder` in `internal/host/backup/entry.go` does not open a mount point under `-x`, and so records its mode without its attributes. `openFolder` in `internal/host/restore/folder.go` spares a mount point only if its entry is empty, and this one leads to a source.

**Right result** Read the attributes of a mount point that leads to a source, as `saveWay` does.

**How to avoid it** Name the mount point itself as a source, or leave out `-x`.

**Test** `test/known/host/one-file-system-drops-acl-on-the-way.sh`

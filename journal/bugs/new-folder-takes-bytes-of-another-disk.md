# Files in a newly mounted image are saved with the bytes of another image's files, without being read.

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** A snapshot restores the bytes that were backed up, and only a file that was read before and has not changed is passed over.

**Showed as** `app/1.0` is a squashfs image with one fixed time for all files, as reproducible builds make. After a backup, `app/1.1` is mounted beside it. The next backup exits 0 and `restore --verify` passes, but each file of 1.1 that has the name and size of one in 1.0 comes back with the bytes of 1.0. Later backups keep the wrong bytes.

**Cause** `Info.ID` in `internal/host/scan/scan.go` leaves the device out, and squashfs has no birth time, so both roots have one ID. `oldFolder` in `internal/host/backup/past.go` takes 1.1 for a moved 1.0, although 1.0 is still there, and `reuse` finds the same inode, size and times. `likeFolder` lends a record in the same way to a folder with a like name.

**Right result** A file at a path that was never read is read, unless its identity is sure: the same file system, or a birth time.

**How to avoid it** Back up mounted images with `--force`.

**Test** `test/known/host/new-folder-takes-bytes-of-another-disk.sh`

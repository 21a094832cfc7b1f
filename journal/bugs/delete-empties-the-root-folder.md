# `restore ID:/etc --target / --delete` deletes everything in `/`.

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** `--delete` deletes nothing directly inside `/`.

**Showed as** In a chroot, the command exits 0 and has removed /home, /bin and /etc. `/` then holds the files of /etc. Without `:/etc` the same command deletes nothing in `/`.

**Cause** `prune` in `internal/host/restore/prune.go` spares the snapshot's root, and does not look at what the target is.

**Right result** Delete nothing directly inside a target that is `/`, or refuse the command.

**How to avoid it** Give the folder's own path as the target, and run `--dry-run` first.

**Test** `test/known/host/delete-empties-the-root-folder.sh`

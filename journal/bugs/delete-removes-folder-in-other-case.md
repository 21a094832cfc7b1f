# Where names ignore case, `restore --delete` removes files that the backup had excluded.

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** `--delete` deletes nothing inside a folder that had something excluded.

**Showed as** On exFAT, `Photos` is backed up without `*.raw` and later renamed to `photos`. `restore --delete` removes the folder with the raw files, and then fails to restore the others, with exit 1.

**Cause** `prune` in `internal/host/restore/prune.go` opens the folder under the snapshot's spelling, but spares only that spelling. The listed name then counts as extraneous, and is removed with all in it.

**Right result** Spare an entry that is the same file as one that the snapshot has.

**How to avoid it** Run `--delete --dry-run` first on such file systems.

**Test** `test/known/host/delete-removes-folder-in-other-case.sh`

# `restore --target /mnt --exclude /mnt/data` also leaves out the snapshot's /data.

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** `--exclude` leaves out what matches, and a pattern that begins with `/` is a path from the root.

**Showed as** A snapshot with /data and /mnt/data is restored onto a disk at /mnt. The restore exits 0 and says "verified", without /data. With the target /media only /mnt/data is left out.

**Cause** `checkFlags` in `internal/cli/restore.go` adds the target as an alias, so `spellings` in `internal/host/filter/patterns.go` applies the pattern both as written and without its `/mnt`. By the same rule `/mnt/*` matches everything. Neither the manual nor the help mentions it.

**Right result** Use the alias only if the pattern as written matches nothing in the snapshot, or refuse a pattern that has two meanings.

**How to avoid it** Restore into a folder whose path begins no pattern.

**Test** `test/known/host/restore-exclude-hits-another-folder.sh`

# A folder that is moved to another disk during a backup is saved in neither place, with exit 0, and `restore --delete` then removes it.

**Found by:** A model that wrote none of the code, testing the host's commands.

**Promise:** "If something is moved during the backup and would be missed, the backup goes through the sources once more", and exit 0 means "saved, with everything that you asked for" (docs/backup.md). The limits there name only a server whose clock is behind, and a file that is being written.

**Showed as:** A backup of `archive` and `share`, which are on two ext4 disks, has passed the first and is busy in the second. `mv share/zz-draft archive/` runs. The backup exits 0 with no second pass, and only `--verbose` says "vanished". The snapshot has the folder in neither place, and `restore --delete` of `archive` deletes the only copy. With both on one disk, the second pass saves it.

**Cause:** Between file systems `mv` copies and deletes, so what arrives has a new birth time, though it keeps its time of modification. `search.examine` in `internal/host/backup/moves.go` suspects only what `OlderThan` the pass, which goes by the birth time where there is one (`internal/host/scan/scan.go`). So the arrival passes for a new file, and the departure for a deletion. `mv` also copies between bind mounts and between btrfs subvolumes.

**Fix** In the first pass, whatever has arrived in a folder that the walk had passed, and was last edited before the pass, asks for a second pass, whatever its birth time. That covers `mv` between disks and a log that `gzip` has packed. In the second pass only birth times count, since a host that `rsync -a` feeds all night would else exit 3 each night. So a second move between disks in one backup is still taken for a deletion and a new file, and the manual says so.

**Test** `TestWhatIsMovedDuringABackupIsSaved/as_between_disks`.

**Cost** A backup during which old files are copied into a folder that it has passed goes through its sources twice.

# restore-hosts leaves out a whole disk that was mounted for only one of two jobs, and says that all is restored

**Found by:** A model that wrote none of the code, testing `restore-hosts` with jobs that overlap.

**Promise:** Each job that ran in a dataset's last eight days is restored, and `restored` means that the snapshot is back (docs/disaster.md).

**Showed as:** One job saves `etc` and `srv` while a disk is mounted at `srv/archive`. It is unmounted, and a later job saves `home` and `srv`. `restore-hosts --verify` into an empty folder says "2 restored" and exits 0, and `srv/archive` is empty. It is the same if both jobs name the mount point itself. 90620ca restored the disk.

**Cause:** In a source that both name, `Layer.compare` in `internal/host/restore/layer.go` takes a folder for `whole` unless it is `Partial` or omitted, and spares all that it lacks. A bare mount point is neither. `Layer.Over` and `leftOut` allow for an empty folder, and this does not.

**Fix** An empty folder does not count as whole.

**Test** `TestAsAnAdministratorWould/restore-hosts-mounts`.

**Cost** A folder that really was emptied gets its files back while the older job counts, unless `--delete` is given.

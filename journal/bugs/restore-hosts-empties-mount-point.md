# `restore-hosts --delete` deletes all the files of a job that it has just restored, and exits 0, if a later job saved their bare mount point.

**Found by:** A model that wrote none of the code, testing `restore-hosts`.

**Promise:** "Where two jobs overlap, the newer files stay, and `--delete` spares the sources of both" (docs/disaster.md).

**Showed as:** A disk was mounted at `/srv/archive`, saved and unmounted, and `/srv` was then saved in the same dataset. `restore-hosts --delete --verify` said "2 restored, 0 doubtful, 0 stale, 0 failed", and `srv/archive` in the target was empty. The snapshot itself is unharmed.

**Cause:** `Layer.Over` in `internal/host/restore/layer.go` spares an older source only if the newer snapshot has no entry there. A bare mount point is an empty folder that was saved whole, so the newer job prunes it, after the older job has been verified.

**Fix** A newer job leaves an older one's source alone if it has an empty folder there, and deletes nothing in it if the two folders share no name (`Layer.Over`). That does not hold for a source that it names itself.

**Test** `TestAsAnAdministratorWould/restore-hosts-mounts`.

**Cost** If such a folder really was emptied, or all its names changed, the older job's files stay.

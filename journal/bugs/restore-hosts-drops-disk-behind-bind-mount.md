# `restore-hosts` leaves out a disk without a word, if a later job saw only an empty bind mount in its place.

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Promise:** "If it saw only what lies under a mount point, or if an import or a snapshot before format 3 does not tell, the target gets the files of both, with a warning" (docs/disaster.md).

**Showed as:** `srv/www` is bound to a folder of a disk, as the volume of a container is. One job saves `srv` and `etc`. A later one saves `srv` and `opt` while that disk is not mounted, so that an empty folder from under its mount point is bound there. `restore-hosts` into an empty folder says "2 restored", and has nothing of `srv/www`. Before mount points were recorded, the files came back.

**Cause:** Both folders have the mark, so `Layer.Sees` in `internal/host/restore/sight.go` takes them for one file system. `Layer.compare` no longer doubts an empty folder, which undoes the fix of restore-hosts-drops-unmounted-disk wherever the mark does not tell the two apart.

**Fix:** A folder that either job marks as a mount point counts as seen only if both have a file of the same name and time in it, or the later job lacks nothing there. Otherwise the target gets the files of both, with a warning. That also holds for a job that seems replaced by one with more paths.

**Test:** `TestAsAnAdministratorWould/restore-hosts-binds`.

**Cost:** A disk on which no file stayed the same gets its deleted files back, with a warning, while the earlier job counts.

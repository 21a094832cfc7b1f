# `restore-hosts` leaves out the files of a disk without a warning if a later job missed that disk behind a bind mount above its source

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Kind:** wrong answer

**Promise:** "If it saw only what lies under a mount point, the target gets the files of both, with a warning. It also does if the two share no file at a mount point" (docs/disaster.md).

**Showed as:** `data` is bound to a folder of a disk, as the volume of a container is. One job saves `data/app` and `etc`. A later one saves `data/app` and `opt` while that disk is not mounted, and finds the folder empty. `restore-hosts` into an empty folder says "2 restored", with no warning, and has nothing in `data/app`. If the jobs name `data`, the files come back. Before mount points were recorded, they came back too.

**Cause:** At `data`, which both mark, `Layer.Sees` in `internal/host/restore/sight.go` answers `Seen` because the folder "only leads to sources, which are judged themselves". At `data/app` it answers `Seen` because neither marks that. So no folder is asked for a shared file.

**Fix:** `Layer.Sees` now gets what the folders above have shown. If one on the way to a source has a mark with a [subtree](delete-enters-disk-behind-bind-mount.md), the source is asked for a shared file in its place.

**Test:** `TestAsAnAdministratorWould/restore-hosts-bound-above`.

**Cost:** A source below a bind mount in which no file stayed the same gets its deleted files back, with a warning, while the earlier job counts.

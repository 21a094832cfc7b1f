# `latest` fails, and `restore-hosts` brings deleted files back, after a folder of a disk was backed up from a container

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Kind:** wrong answer

**Promise:** "With a path, `latest` is the newest snapshot of a job that saves all of that path" (docs/restore.md). "What the newer job lacks in a folder that it has whole stays out" (docs/disaster.md).

**Showed as:** `data` is a disk. A job on the host saves `data/app`. A later one saves all of the same folder from a mount namespace that has it as a volume under the same path. If each has a dataset of its own, `restore latest:/data/app` fails, saying that the newer snapshot "lacks some or all of" it. If they share one, `restore-hosts` calls the host doubtful, and brings a deleted file back. A source that is mounted at `/snap/data/app`, with `--map-path /snap=/`, fails `latest` too. Before mount points were recorded, both commands were right.

**Cause:** The newer snapshot marks `data/app` and not `data`. `Layer.Sees` in `internal/host/restore/sight.go` answers `Unseen` at `data`, and that holds for all below it, although the source has a mark of its own and shares a file with the older one.

**Fix:** Below a missed disk, a marked folder counts as seen if its [subtree](delete-enters-disk-behind-bind-mount.md) is the one that the disk has there, or if it shares a file and was not bound from under the mount point. A folder in a mapped copy that leads only to mounted sources takes the live folder's mark. The test showed a twin, with the container first and the host later. That needs a shared file, since the host may have lacked a bind mount.

**Test:** `TestAsAnAdministratorWould/volumes`.

**Cost:** If the host's job is the later one and no file stayed the same, it still counts as having missed a disk.

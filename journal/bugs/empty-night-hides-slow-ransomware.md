# On a host that has shrunk, one empty night hides slow ransomware, and a policy expires every good snapshot made since it shrank.

**Found by:** A model that wrote none of the code, testing the flags for rewritten data.

**Promise:** A backup that has lost four fifths of the content, even over 365 backups, to incompressible data is `rewritten`, also after an empty night on a shrunken host. While files turn to noise, a policy keeps the last snapshot from before.

**Showed as:** A host dropped two thirds of its files, so its backups were `shrunken`. Then five of its 100 files became noise each night, and half way one backup was of an empty folder. The last backup was not `rewritten`, and `--keep-last 3` expired all four good snapshots of the shrunken host. Only the last one from before it shrank stays. Without the empty night the backup is `rewritten`, and the last good one stays.

**Cause:** `intact` in `internal/front/past.go` takes the newest sound snapshot that is shrunken too, whatever its size, and that is the empty one. `assessSpoiling` passes over it as slight, so the next backup has `Spoiling` zero. That one takes the place of the good snapshots, and is the base from then on, with only half of the files left to lose.

**Fix** A shrunken backup's base is never one that is far smaller.

**Test** `shrunken-and-once-empty` in `TestSmallLossesToNoiseAddUp`.

**Cost** None.

# restore-hosts --delete cannot catch up once a folder has become a file inside an older job's source

**Found by:** A model that wrote none of the code, testing `restore-hosts` with jobs that overlap.

**Promise:** "Run the command again to resume, or to catch up", and "Where two jobs overlap, the newer files stay" (docs/disaster.md).

**Showed as:** One job saves `srv/dumps` with `monday.sql`. That gives way to a folder `current`, another job saves `srv`, and both are restored. `current` becomes a file, and `srv` is saved again. Every `restore-hosts --delete` now exits 1 with "a folder is in the way, which --delete spares since the backup may have left some of it out", although no job left anything out or has that folder. 90620ca replaced it.

**Cause:** If the two folders share no name, `Layer.Over` in `internal/host/restore/layer.go` puts all of the folder in `Unpruned`. `remove` then spares everything below it, also what the older job never had.

**Fix** Only the names that the older job has in that folder are kept from pruning.

**Test** `TestAsAnAdministratorWould/restore-hosts-mounts`.

**Cost** None.

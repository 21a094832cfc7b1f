# Run again, `restore-hosts --verify` keeps an outdated file and calls the newest snapshot restored, if an older job names its folder.

**Found by:** A model that wrote none of the code, testing `restore-hosts`.

**Promise:** "Run the command again to resume, or to catch up", and "Where two jobs overlap, the newer files stay" (docs/disaster.md).

**Showed as:** One job saves `srv/dumps` with `monday.sql`. That gives way to `tuesday.sql`, and another job saves `srv`. After a first `restore-hosts`, `tuesday.sql` changes and `srv` is saved again. The second `restore-hosts --verify` names the new snapshot as `restored` and exits 0, but the file has its old content. 90620ca replaced it.

**Cause:** If the two folders share no name, `Layer.Over` in `internal/host/restore/layer.go` puts the folder in the newer job's `Keep`, to stop `--delete`. But `Keep` also leaves every file that is there unwritten and unchecked, even the newer job's own, and also without `--delete`.

**Fix** Such a folder is only kept from being pruned (`Unpruned`).

**Test** `TestAsAnAdministratorWould/restore-hosts-mounts`.

**Cost** None.

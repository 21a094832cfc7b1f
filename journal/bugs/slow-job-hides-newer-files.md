# If an hourly job runs while a long nightly one does, `restore-hosts` and `latest:/PATH` give the older files, with exit 0 and no warning.

**Found by:** A model that wrote none of the code, testing the host's commands.

**Promise:** "Where two jobs overlap, the newer files stay, and `--delete` spares the sources of both" (docs/disaster.md), and "`latest` follows which snapshot was built on which, and not the clocks" (docs/promises.md).

**Showed as:** A job that saves `srv` reads `srv/db`, and then spends ten seconds on a large file. Meanwhile `srv/db/orders` changes, `srv/db/invoice` is made, and a job that saves `srv/db` is confirmed. `restore-hosts --delete` into an empty folder says "2 restored". The target has the old `orders`, and the `invoice` that it had just restored is deleted. `restore latest:/srv/db` gives the same. So the nightly job takes the folder back by as long as it ran, until the next hourly backup, which a host that has died never makes.

**Cause:** A snapshot's `Order` and `Time` are those of its commit (`internal/front/backup.go`), and nothing records when it began to read. `restoreDataset` in `internal/cli/restore_hosts_dataset.go` and `pathSearch` in `internal/cli/choose_path.go` take the one that ended last for the one with the newer files, although it does not build on the other, and the files' own times say otherwise. As both were made at one site, they get no warning as siblings.

**Fix:** A snapshot records the Order at which its backup began (`Snapshot.Began`). If another job was committed between that and its own commit, the modification times of what both have decide (`Layer.Fresher`). If each has newer files, `restore-hosts` says `doubtful`, and `latest:/PATH` warns. Going by the beginning alone would be wrong, since the long job may have read the folder last. Going by the times alone would undo a rollback.

**Test:** `TestAsAnAdministratorWould/slow-job` and `TestTheJobWithTheNewerFilesGoesOnTop`.

**Cost:** Up to 15 bytes in each record. Snapshots from before format 3 do not say when they began, and go by their commits. So does the note in the target of `restore-hosts`, which matters if the short job can't be had at a second run.

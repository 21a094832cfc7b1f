# `restore-hosts` into an empty folder mixes deleted files into the folder of an hourly job, if a nightly job saves the folder above it, and exits 0.

**Found by:** A model that wrote none of the code, testing the host's commands.

**Promise:** "The newest snapshot of each dataset lands in `TARGET/HOST/DATASET`", and `restored` means "The newest snapshot is back" (docs/disaster.md).

**Showed as:** A nightly job saves `srv`, and an hourly one `srv/outbox`. Between the two, `order-1` gave way to `order-2`. `restore-hosts` into an empty folder says "2 restored", and the outbox has both orders, which no snapshot has. A database's folder would likewise get last night's journals beside its newer files. If the nightly job names `srv/outbox` itself, the result is right.

**Cause:** The fix of restore-hosts-brings-back-deleted holds only in a source that both jobs name: `named` in `Layer.compare` (`internal/host/restore/layer.go`). In a source that only the newer job names, the older one restores all that the newer lacks, although the newer has that folder whole. Only `--delete` takes it out again, and the manual's commands for an empty target don't have that.

**Fix:** A newer job rules on every folder in its sources that it has whole and has seen (`Layer.Sees`), whichever job names it, and also if it is empty.

**Test:** `TestAsAnAdministratorWould/restore-hosts-sources`.

**Cost:** Snapshots without marks of mount points that share no file there still give the files of both, with a warning.

# For eight days after a job loses one path, `restore-hosts` mixes deleted files into the folders that its newest snapshot has whole, and exits 0.

**Found by:** A model that wrote none of the code, testing `restore-hosts`.

**Promise:** "The newest snapshot of each dataset lands in `TARGET/HOST/DATASET`", and `restored` means "The newest snapshot is back" (docs/disaster.md).

**Showed as:** A host has one job, `/home/*`. Between two nights `/home/bob` was removed, and in `/home/ann/outbox` `order-1` gave way to `order-2`. `restore-hosts --verify` into an empty folder exited 0 with both orders in the outbox, which no snapshot has. A path that is taken out of `paths` does the same.

**Cause:** Another list of paths is another job, and `record.DistinctJobs` drops the older one only if all of its paths are still named. So all of it is restored first, also the sources that the newer snapshot has whole. `Layer.Under` keeps back only the names that the newer one has, and nothing removes the rest without `--delete`.

**Fix** In a source that both snapshots name, the older one restores nothing that the newer lacks, unless the newer could not read that folder, or another source of the older lies there (`Layer.compare`).

**Test** `TestAsAnAdministratorWould/restore-hosts-sources`.

**Cost** None.

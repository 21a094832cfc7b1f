# After a failover, `latest` gives the day before from another dataset, although the host kept its cache and the clocks are right.

**Found by:** A model that wrote none of the code, testing how `latest` chooses.

**Kind:** wrong answer

**Promise:** "With a path, `latest` is the newest snapshot of a job that saves all of that path" (docs/restore.md). A host may go on at another site while the two are apart.

**Showed as:** Datasets `daily` and `weekly` both save `/home`. While the sites were apart, `daily` ran three times at one and then `weekly` at the other. After they met, `dump latest /home/ledger` gave Saturday's file and not Sunday's, with no warning.

**Cause:** `latest` compares `Order` across datasets, but the host notes its last `Order` in each dataset's own cache (`internal/host/cache/order.go`). The second site knew the last `weekly` snapshot, so it neither followed nor overtook, and gave the new one a lower `Order`.

**Fix:** The datasets of a host note their last `Order` in one folder of the cache, and a backup follows the greatest.

**Test:** `TestTheLaterBackupIsLatestWhateverItsDataset` and `TestTheDatasetsOfAHostShareItsLastOrder`.

**Cost:** None. Jobs that run with different cache folders still do not know of each other.

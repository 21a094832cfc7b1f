# `--latest` and `test-restore` took one machine of a cloned dataset

**Found by:** A model that wrote none of the code.

**Showed as:** `find --latest 1` missed the original's file, and a test passed after reading only the clone's snapshot. No recent fix caused it.

**Cause:** They counted for each dataset or job, although each clone has its own history.

**Fix:** Both count for each machine of a cloned dataset.

**Test:** `TestLatestCountsEachMachineOfAClonedDataset`, and `test/e2e/testdata/host/clones.sh` for the test restore.

**Cost:** None.

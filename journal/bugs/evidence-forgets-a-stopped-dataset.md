# The evidence forgot a stopped dataset

A model that wrote none of the code found it.

- **How it showed.** Once an age limit had freed its snapshots, `report --since` went from 31 of 61 nights to 21 of 21.
- **Cause.** The evidence took its rows from the morning report, which has only datasets with a snapshot.
- **Fix.** A dataset with freed hours has a row too, if it had a night due.
- **Test.** `TestADatasetWhoseSnapshotsAreAllFreedKeepsItsRow`.
- **Cost.** A dataset that was forgotten on purpose misses nights until it is expected `--never`. The morning report still has no row for it.

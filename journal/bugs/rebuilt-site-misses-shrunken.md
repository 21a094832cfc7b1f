# An empty backup at a site that did not know the dataset counted as good

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** It and its successors had no flag, and `--keep-last 3` expired every good snapshot.

**Cause:** The next backup was compared only with the empty one.

**Fix:** It is compared with [both lines of descent](failover-ransomware-unflagged.md). A policy also compares the size of any snapshot that its site had nothing to compare with.

**Test:** `TestABackupIsComparedWithAllThatItCouldDisplace` in `internal/front`, and `TestWhatIsKept` in `internal/mesh/retention`.

**Cost:** None.

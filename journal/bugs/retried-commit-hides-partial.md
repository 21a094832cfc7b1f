# A retried commit exited 0 for a partial snapshot

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** Exit 0 and `"omitted":0`, with the ID of a snapshot that lacked a file.

**Cause:** The site had saved the first try, whose reply was lost. The host reported the counts of the second.

**Fix:** The host keeps the counts of each tree that it sent, and reports those of the one that was saved. The exit code goes by the saved record.

**Test:** `TestResultDescribesTheTryThatWasSaved` in `internal/host/backup`.

**Cost:** None.

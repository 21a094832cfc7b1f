# Test restores, and calls of `runs` during a cut, stopped backups and restores

**Found by:** A model that wrote none of the code, testing a fleet's tools.

**Showed as:** Beside 81 test restores by three administrators, a backup of 20 MB ended only after the first test had. While another site was cut off, 150 hosts that called `runs` delayed a backup and a restore by over 30 s.

**Cause:** Both reserved from the line of uploads and reads: a test 16 MiB for as long as it read, and `runs` 32 MiB while it waited five seconds for the silent site.

**Fix:** Reports and test restores each have lines of their own. A report to a host, which is about that host alone, reserves 256 KiB. See [the design](../slow-callers.md).

**Test:** `TestNoKindOfCallWaitsForAnother` in `internal/rpc`.

**Cost:** None. While a node is short of memory, reports and tests get less of it than hosts do.

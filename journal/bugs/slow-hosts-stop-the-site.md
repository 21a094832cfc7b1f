# A few dozen slow or frozen hosts stopped a whole site

**Found by:** A model that wrote none of the code, testing the system at its limits.

**Showed as:** Four cases. With 24 hosts paused in their uploads, no backup, restore or `status` ended for minutes. The same held when the line of 24 nearby hosts fell to 5 Mbit/s. With 48 nearby hosts on a full line, other hosts' calls took over fifteen times as long. And twelve restores over a line of 10 Mbit/s stopped every other distant host.

**Cause:** A node held memory that others were waiting for while it waited for a host's bytes, or for the host to take a reply. The one budget of 0.6 did not cause that, but kept it.

**Fix:** A transfer that lags leaves its line, for a pool or a temporary file, and small calls wait in no line. An S3 request that keeps the node waiting gives way to one of an owner with fewer. See [the design](../slow-callers.md).

**Test:** `TestSlowHostsDelayNobodyAndAllFinish`, `TestFrozenHostsDelayNobodyAndAreDropped` and `TestWithoutRoomInTheSpoolSlowHostsAllFinishAndSmallCallsPass` in `internal/rpc`. `TestSlowOwnersGiveWayButKeepTheirOldestRequest` and `TestSilentOwnersGiveWayAltogether` in `internal/s3`.

**Cost:** When many hosts are slow, their bytes pass through the data folder.

# Under the packaged unit, a node was killed whenever it read a shard from a disk

**Found by** a model that wrote none of the code, reviewing the package.

**Showed as** nodes that died of SIGSYS at the first backup, 223 times in nine minutes under real systemd.

**Cause.** The node asks `cachestat` whether pages are in memory. Debian 12's `@system-service` lacks that call, and a filter without an error number kills.
Nobody had ever run the units.

**Fix.** The unit allows `cachestat`, and answers every other call outside its list with `ENOSYS`, so the next new call fails as it would on an old kernel.

**Test.** `TestTheManualLeadsToNightlyBackups` in `test/packaged` installs the package in three containers whose first process is systemd, and runs the manual's own
blocks of code. The container has a filter too, which had to allow the call. The test found that the manual never gave the disks to the node's user.

**Cost.** About 20 s of CI, and a minute once to make an empty Debian.
